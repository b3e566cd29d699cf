# A refused setting stopped each broker at its next start

**Found by** an independent test of the operator's tools.

**Symptom.** After `excluded_countries = ["UK"]` the brokers kept running with their previous settings, and none could start again. Any
sender of a publication was also shown the error.

**Cause.** The manifest was stored, the previous settings were not, and the same error is fatal at start.

**Fix.** `applied-settings.toml` keeps the last accepted settings. A broker starts with those and reports the error, and still stops if they
fail too. Only a sender of the current manifest is shown the error.

**Test.** `TestRefusedSettingsDoNotStopARestart`.
