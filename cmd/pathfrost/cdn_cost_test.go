package main

import (
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
)

func TestInitStatesTheCostOfRelaysOnlyIfTheyUseTheCDN(t *testing.T) {
	for _, testCase := range []struct {
		front               deployment.Front
		hasUsers, hasRelays bool
	}{
		{deployment.Front{}, false, false},
		{deployment.Front{OriginURL: "https://origin.example"}, true, true},
		{deployment.Front{OriginURL: "https://origin.example", RelayURL: "https://direct.example"}, true, false},
	} {
		text := describeCDNCost(deployment.Spec{Fronts: []deployment.Front{testCase.front}})
		if strings.Contains(text, "259 million requests a month, which is $311") != testCase.hasUsers || strings.Contains(text, "2160 million") != testCase.hasRelays {
			t.Errorf("%+v: got %q", testCase, text)
		}
	}
}
