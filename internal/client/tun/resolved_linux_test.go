package tun

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestDeviceNeedsEachDomainOfTheOtherInterfacesOnce(t *testing.T) {
	current, expected := parseRoutingDomains(`a(isb) 6 0 "global.test" false 2 "Campus.test" false 17 "campus.test" true 2 "-a\\032b" false 7 "old.test" true 7 "." true`+"\n", 7)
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
		_, expected := parseRoutingDomains(property, 7)
		hasOption := slices.ContainsFunc(expected, func(domain string) bool { return !strings.HasPrefix(domain, "~") })
		if hasOption || len(expected) > maxResolvedDomains || !slices.Contains(expected, "~.") {
			t.Errorf("got %q, expected at most %d routing domains with the root among them", expected, maxResolvedDomains)
		}
	})
}
