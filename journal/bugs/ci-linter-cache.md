# CI failed on findings from a deleted checkout

**Found by** CI.

**Symptom.** golangci-lint reported six findings in files of work trees that no longer existed. With an empty cache there were none.

**Cause.** Its cache is in the user's home directory and keyed by content, but stores absolute paths. Without the file, the linter could not see the `nolint` comments.

**Fix.** `.ci/run` gives it a new directory. Go's build and module caches are keyed by content alone, and tests run with `-count 1`.

**Test.** `.ci/run` itself, in a fresh clone after another has been linted and deleted.
