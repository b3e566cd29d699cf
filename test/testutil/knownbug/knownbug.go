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
	if !runCheck(t, bug, check) {
		t.Errorf("the known bug %q no longer shows: make this an ordinary test and remove the bug from docs/known-issues.md", bug)
	}
}

// AllowFailure runs check, which shows bug only at times. Neither result fails t.
func AllowFailure(t testing.TB, bug string, check func() error) {
	t.Helper()
	runCheck(t, bug, check)
}

// runCheck logs the error of check, and reports whether there was one.
func runCheck(t testing.TB, bug string, check func() error) bool {
	t.Helper()
	err := check()
	if err != nil {
		t.Logf("expected failure, see journal/bugs/%s.md: %v", bug, err)
	}
	return err != nil
}
