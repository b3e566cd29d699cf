//go:build lab

package monitoring_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/knownbug"
)

func TestRefusedPollsRaiseBrokerOverloaded(t *testing.T) {
	output, err := exec.Command("promtool", "test", "rules", "refused_polls_test.yml").CombinedOutput()
	if err != nil && !strings.Contains(string(output), "got: nil") {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
	knownbug.ExpectFailure(t, "refused-polls-raise-no-alert", func() error {
		if err != nil {
			return errors.New("BrokerOverloaded does not fire at 2 refused polls a second")
		}
		return nil
	})
}
