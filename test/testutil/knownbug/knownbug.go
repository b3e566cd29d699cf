// Package knownbug marks tests that show a bug which is still open.
//
// A marked test runs like any other. It reports a failed setup through t, which fails it, and
// returns the symptom of its bug as an error, which does not. The bug argument names a file of
// journal/bugs, without the extension, and docs/known-issues.md must name the test.
package knownbug

import "testing"

// ExpectFailure runs check, which shows bug every time. It fails t if check returns nil.
func ExpectFailure(t testing.TB, bug string, check func() error) {
	t.Helper()
	if err := check(); err != nil {
		t.Logf("expected failure, see journal/bugs/%s.md: %v", bug, err)
	} else {
		t.Errorf("the known bug %q no longer shows: make this an ordinary test and remove the bug from docs/known-issues.md", bug)
	}
}
