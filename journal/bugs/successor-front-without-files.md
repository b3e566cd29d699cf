# A new front with a listed URL got no directory

**Found by** an independent test of the operator's tools.

**Symptom.** `publish` said that nothing had changed. After a full disk, a new front was listed without a `config.toml`.

**Cause.** A front was identified by its URL, or by any directory of its name.

**Fix.** It is identified by its name in `installed.toml`. A node's files are written under a temporary name, and the directory is renamed.

**Test.** `TestSuccessorFrontWithTheSameURLGetsADirectory`.
