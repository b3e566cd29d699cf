// Package fulltier keeps slow tests out of `make test-fast`. `make test` and CI run them all.
package fulltier

import "testing"

// Require skips t under -short. A test that takes over about 2 s calls it first.
func Require(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test belongs to the full tier; run it without -short")
	}
}
