package tun

import (
	_ "embed"
	"fmt"
	"net/netip"
	"strings"
)

// removeFirewallScript succeeds whether or not the table exists.
const removeFirewallScript = "table inet pathfrost\ndelete table inet pathfrost\n"

//go:embed firewall.nft
var firewallRules string

// installFirewall replaces the table atomically.
func installFirewall(linkLocalDNSPort int) error {
	definitions := fmt.Sprintf("define device_name = %q\ndefine socket_mark = %d\ndefine link_local_dns_port = %d\n", deviceName, socketMark, linkLocalDNSPort)
	_, err := runNFT(definitions + removeFirewallScript + firewallRules)
	return err
}

// installSourceFirewall atomically replaces the table with one that drops only packets from deviceIPv6.
func installSourceFirewall() error {
	const rules = "table inet pathfrost {\nchain output { type filter hook output priority filter; ip6 saddr %s drop; }\n}\n"
	_, err := runNFT(removeFirewallScript + fmt.Sprintf(rules, netip.MustParsePrefix(deviceIPv6).Addr()))
	return err
}

func readFirewall() (string, error) { return runNFT("list table inet pathfrost\n") }

func removeFirewall() error {
	_, err := runNFT(removeFirewallScript)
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
