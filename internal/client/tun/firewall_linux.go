package tun

import (
	_ "embed"
	"fmt"
	"net/netip"
	"strings"
)

// These scripts succeed whether or not their table exists.
const (
	removeFirewallScript = "table inet pathfrost\ndelete table inet pathfrost\n"
	removeARPTableScript = "table arp pathfrost\ndelete table arp pathfrost\n"
)

var (
	//go:embed firewall.nft
	firewallRules string
	//go:embed firewall_arp.nft
	arpRules string
)

// installFirewall replaces the tables atomically. It omits the ARP table if the kernel or nft does not support it.
func installFirewall(redirectedDNSPort int) error {
	definitions := fmt.Sprintf("define device_name = %q\ndefine device_ipv4 = %s\ndefine device_ipv6 = %s\ndefine socket_mark = %d\ndefine redirected_dns_port = %d\n",
		deviceName, netip.MustParsePrefix(deviceIPv4).Addr(), netip.MustParsePrefix(deviceIPv6).Addr(), socketMark, redirectedDNSPort)
	script := definitions + removeFirewallScript + firewallRules
	_, err := runNFT(script + removeARPTableScript + arpRules)
	if err != nil {
		_, err = runNFT(script)
	}
	return err
}

// installSourceFirewall atomically replaces the tables with one that drops only packets from deviceIPv6.
func installSourceFirewall() error {
	const rules = "table inet pathfrost {\nchain output { type filter hook output priority filter; ip6 saddr %s drop; }\n}\n"
	return replaceFirewall(fmt.Sprintf(rules, netip.MustParsePrefix(deviceIPv6).Addr()))
}

func readFirewall() (string, error) {
	table, err := runNFT("list table inet pathfrost\n")
	if err != nil {
		return "", err
	}
	return table + readARPTable(), nil
}

// readARPTable returns "" if the table does not exist.
func readARPTable() string {
	table, _ := runNFT("list table arp pathfrost\n")
	return table
}

func removeFirewall() error { return replaceFirewall("") }

// replaceFirewall removes both tables and runs replacementScript in one transaction.
func replaceFirewall(replacementScript string) error {
	script := removeFirewallScript
	if readARPTable() != "" {
		script += removeARPTableScript
	}
	_, err := runNFT(script + replacementScript)
	return err
}

func runNFT(script string) (string, error) {
	command := newCommand("nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("nft, which needs root and the nftables package: %w: %s", err, output)
	}
	return string(output), nil
}
