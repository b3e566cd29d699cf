package directory

import (
	"fmt"
	"strings"
)

// MaxZoneLength leaves a query of 101 characters room for 26 bytes of a request.
const MaxZoneLength = 40

// ValidateZone returns an error that starts with key, unless zone can be one of Directory.GatewayZones.
func ValidateZone(key, zone string) error {
	labels := strings.Split(zone, ".")
	for _, label := range labels {
		if label == "" || len(labels) < 2 || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return fmt.Errorf(`%s: %q is not a domain in lower case and without a final dot, such as "t.example.org"`, key, zone)
		}
	}
	if len(zone) > MaxZoneLength {
		return fmt.Errorf("%s: %q has %d characters, and the limit is %d", key, zone, len(zone), MaxZoneLength)
	}
	return nil
}
