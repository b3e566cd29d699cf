package exit

import (
	"fmt"
	"testing"
	"time"

	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/knownbug"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The list doubles until it is too slow, so that the result does not depend on the host.
func TestDenyFileOfAnySizeIsParsedWithinASecond(t *testing.T) {
	fulltier.Require(t)
	knownbug.ExpectFailure(t, "large-deny-file-is-slow", func() error {
		for entryCount := 1 << 17; entryCount <= 1<<23; entryCount *= 2 {
			var content []byte
			for index := range entryCount {
				content = fmt.Appendf(content, "host-%d.пример.example\n", index)
			}
			startTime := time.Now()
			_, err := ParseDenyList(string(content))
			require.NoError(t, err)
			if duration := time.Since(startTime); duration > time.Second {
				return fmt.Errorf("%d internationalized names took %v", entryCount, duration)
			}
		}
		return nil
	})
}
