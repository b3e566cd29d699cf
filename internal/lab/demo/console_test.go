package demo

import (
	"encoding/json"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/lab/process"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestConsoleTakesTheStandbyForNoRelay(t *testing.T) {
	var output strings.Builder
	c := newConsole(&output)
	for _, record := range []string{
		`{"msg": "path_attached", "is_standby": true}`, `{"msg": "path_attached", "match": "1"}`, `{"msg": "match_ended", "match": "1"}`,
	} {
		event := Event{Source: process.Entry{Role: "client"}}
		require.NoError(t, json.Unmarshal([]byte(record), &event))
		c.handleEvent(event)
	}
	if text := output.String(); strings.Count(text, "a browser relay") != 1 || !strings.HasSuffix(text, "session has no relay\n") {
		t.Errorf("the output is %q, expected one browser relay and then none", text)
	}
}
