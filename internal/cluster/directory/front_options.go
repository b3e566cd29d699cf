package directory

import (
	"cmp"

	"golang.org/x/crypto/cryptobyte"
)

// NoServerName is the Front.ServerName of a ClientHello without a server name.
const NoServerName = "none"

// frontFlagBehindCDN is a bit of a front's flags. Other bits are for later releases.
const frontFlagBehindCDN = 1

// SelectServerName returns the name for a ClientHello to host, or "" for none. override is a Front.ServerName.
func SelectServerName(host, override string) string {
	if override == NoServerName {
		return ""
	}
	return cmp.Or(override, host)
}

func (f Front) hasOptions() bool { return f.IsBehindCDN || f.ServerName != "" }

// addFrontOptions encodes a u8 of flags and the server name for each of d.Fronts.
func (d *Directory) addFrontOptions(builder *cryptobyte.Builder) {
	for _, front := range d.Fronts {
		var flags uint8
		if front.IsBehindCDN {
			flags = frontFlagBehindCDN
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
	}
	return true
}
