package directory

import (
	"cmp"

	"golang.org/x/crypto/cryptobyte"
)

// NoServerName is the Front.ServerName of a ClientHello without a server name.
const NoServerName = "none"

// MaxRegionNumber bounds Front.RegionNumber.
const MaxRegionNumber = 15

// A front's flags hold frontFlagBehindCDN, and above it the region's number. Other bits are for later releases.
const (
	frontFlagBehindCDN = 1
	regionNumberShift  = 1
)

// SelectServerName returns the name for a ClientHello to host, or "" for none. override is a Front.ServerName.
func SelectServerName(host, override string) string {
	if override == NoServerName {
		return ""
	}
	return cmp.Or(override, host)
}

func (f Front) hasOptions() bool { return f.IsBehindCDN || f.ServerName != "" || f.RegionNumber != 0 }

// addFrontOptions encodes a u8 of flags and the server name for each of d.Fronts.
func (d *Directory) addFrontOptions(builder *cryptobyte.Builder) {
	for _, front := range d.Fronts {
		flags := front.RegionNumber << regionNumberShift
		if front.IsBehindCDN {
			flags |= frontFlagBehindCDN
		}
		builder.AddUint8(flags)
		AddStrings(builder, front.ServerName)
	}
}

func (d *Directory) readFrontOptions(input *cryptobyte.String) bool {
	for index := range d.Fronts {
		var flags uint8
		if !input.ReadUint8(&flags) || !ReadStrings(input, &d.Fronts[index].ServerName) {
			return false
		}
		d.Fronts[index].IsBehindCDN = flags&frontFlagBehindCDN != 0
		d.Fronts[index].RegionNumber = flags >> regionNumberShift & MaxRegionNumber
	}
	return true
}
