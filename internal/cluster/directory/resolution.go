package directory

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Host is the operator's signed answer for one host name.
type Host struct {
	Name      string
	Addresses []netip.Addr
}

// NormalizeHostName returns name in lower case and without a trailing dot.
func NormalizeHostName(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// FindAddresses returns the signed addresses of hostName, or nil. The caller must not modify them.
func (d *Directory) FindAddresses(hostName string) []netip.Addr {
	for _, host := range d.Hosts {
		if host.Name == NormalizeHostName(hostName) {
			return host.Addresses
		}
	}
	return nil
}

// secondsPerDay is the unit of an encoded IssueDate.
const secondsPerDay = 24 * 60 * 60

// addOptionalFields encodes Hosts, DoHServers, ProofServers, IssueDate, the fronts' options, GatewayZones and the bridges'
// regions, which end both a directory and a link. It omits them if all are empty.
func (d *Directory) addOptionalFields(builder *cryptobyte.Builder) {
	hasBridgeRegions := slices.ContainsFunc(d.Bridges, func(bridge Endpoint) bool { return bridge.RegionNumber != 0 })
	hasZones := hasBridgeRegions || len(d.GatewayZones) > 0
	hasFrontOptions := hasZones || slices.ContainsFunc(d.Fronts, Front.hasOptions)
	hasDate := hasFrontOptions || !d.IssueDate.IsZero()
	if len(d.Hosts)+len(d.DoHServers)+len(d.ProofServers) == 0 && !hasDate {
		return
	}
	AddList(builder, d.Hosts, func(builder *cryptobyte.Builder, host Host) {
		AddStrings(builder, host.Name)
		AddList(builder, host.Addresses, func(builder *cryptobyte.Builder, address netip.Addr) { AddStrings(builder, string(address.AsSlice())) })
	})
	addStringList(builder, d.DoHServers)
	addStringList(builder, d.ProofServers)
	if hasDate {
		builder.AddUint16(uint16(max(d.IssueDate.Unix(), 0) / secondsPerDay))
	}
	if hasFrontOptions {
		d.addFrontOptions(builder)
	}
	if hasZones {
		addStringList(builder, d.GatewayZones)
	}
	for index := 0; hasBridgeRegions && index < len(d.Bridges); index++ {
		builder.AddUint8(d.Bridges[index].RegionNumber)
	}
}

// readBridgeRegions leaves the numbers at 0 unless input has all of them.
func (d *Directory) readBridgeRegions(input *cryptobyte.String) {
	var numbers []byte
	input.ReadBytes(&numbers, len(d.Bridges))
	for index, number := range numbers {
		d.Bridges[index].RegionNumber = number & MaxRegionNumber
	}
}

func (d *Directory) readOptionalFields(input *cryptobyte.String) bool {
	isComplete := input.Empty() ||
		ReadList(input, &d.Hosts, func(input *cryptobyte.String, host *Host) bool {
			return ReadStrings(input, &host.Name) && ReadList(input, &host.Addresses, readAddress)
		}) && readStringList(input, &d.DoHServers) && readStringList(input, &d.ProofServers)
	if day := uint16(0); input.ReadUint16(&day) && day != 0 {
		d.IssueDate = time.Unix(int64(day)*secondsPerDay, 0).UTC()
	}
	isComplete = isComplete && (input.Empty() || d.readFrontOptions(input)) && (input.Empty() || readStringList(input, &d.GatewayZones))
	d.readBridgeRegions(input)
	return isComplete
}

func readAddress(input *cryptobyte.String, address *netip.Addr) (isValid bool) {
	var octets cryptobyte.String
	if input.ReadUint8LengthPrefixed(&octets) {
		*address, isValid = netip.AddrFromSlice(octets)
	}
	return isValid
}
