package tun

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
)

func TestDeviceNeedsEachDomainOfTheOtherInterfacesOnce(t *testing.T) {
	current, expected := parseRoutingDomains(`a(isb) 6 0 "global.test" false 2 "Campus.test" false 17 "campus.test" true 2 "-a\\032b" false 7 "old.test" true 7 "." true`+"\n", 7, []string{"0", "2", "17"})
	if !slices.Equal(current, []string{"~.", "~old.test"}) || !slices.Equal(expected, []string{`~-a\032b`, "~.", "~campus.test", "~global.test"}) {
		t.Errorf("the device has %q and needs %q", current, expected)
	}
}

func FuzzParseRoutingDomains(f *testing.F) {
	var property strings.Builder
	for index := range 2 * maxResolvedDomains {
		fmt.Fprintf(&property, ` 2 "-%d" false`, index)
	}
	f.Add(property.String())
	f.Add(`a(isb) 1 2 "a\" true`)
	f.Fuzz(func(t *testing.T, property string) {
		_, expected := parseRoutingDomains(property, 7, []string{"2"})
		hasOption := slices.ContainsFunc(expected, func(domain string) bool { return !strings.HasPrefix(domain, "~") })
		if hasOption || len(expected) > maxResolvedDomains || !slices.Contains(expected, "~.") {
			t.Errorf("got %q, expected at most %d routing domains with the root among them", expected, maxResolvedDomains)
		}
	})
}

const serverProperty = "a(iiay) 6 0 2 4 127 0 0 2 2 2 4 192 168 0 1 3 2 4 10 9 0 1 4 10 16 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 1 10 10 16 254 128 0 0 0 0 0 0 0 0 2 4 0 0 0 1 2 2 4 10 9 0 1"

func TestDeviceTakesNoDomainWhoseServersAreOnTheHost(t *testing.T) {
	indexes := parseRemoteInterfaces(serverProperty, []net.Addr{&net.IPNet{IP: net.ParseIP("10.9.0.1")}})
	_, domains := parseRoutingDomains(`a(isb) 6 0 "loopback.test" true 2 "mixed.test" false 3 "own.test" true 4 "loopback6.test" true 5 "unused.test" false 10 "remote6.test" false`, 7, indexes)
	if expected := []string{"~.", "~mixed.test", "~remote6.test"}; !slices.Equal(domains, expected) {
		t.Errorf("the device needs %q, expected %q", domains, expected)
	}
}

func FuzzParseRemoteInterfaces(f *testing.F) {
	f.Add(serverProperty)
	f.Fuzz(func(t *testing.T, property string) {
		for _, index := range parseRemoteInterfaces(property, nil) {
			if !slices.Contains(strings.Fields(property), index) {
				t.Errorf("the index %q is no field of the property", index)
			}
		}
	})
}
