# A front kept a broker table that the operator had replaced

**Found by** an independent tester of the operator's tools, in two forms.

**Symptom.**

1. A lost copy of the operator directory had added the first cell. After a recovery from the backup with a new signing key, the front kept 15 connections to the revoked brokers, and sent them 48 requests with users' addresses.
2. A publish gave the brokers unreachable URLs. Neither its correction nor a restart helped, until `broker-table.bin` was deleted on each front.

**Cause.** A manifest without cells had no table, and a front took "no table" for "unchanged". It also asked only the members of its table for the next one.

**Fix.** Every manifest has a signed table. An empty one means the brokers of `config.toml`. A front asks its configured brokers too, on a connection that it closes at once.

**Rejected.** Signing a table only when the recovery sees one misses a thief who publishes a table and then withdraws it from the brokers. Asking the configured brokers only while no member responds misses a table of the thief's own, responsive brokers.

**Cost.** About 200 bytes in a manifest, and 3 for each node. A front of 0.4.0 logs one error for each empty table, and ignores it.

Saving every empty table [bound a front to its deployment](empty-table-pins-the-root-key.md), so one that replaces no table is now ignored.

**Test.** `TestConfiguredBrokersReplaceATableThatOmitsThem`.

**Two further forms,** from another independent tester. A failed save of the table was never repeated, so a later restart without the configured brokers had none.
A stalled disk blocked the goroutine that follows the table, so revoked brokers stayed. The table is now saved through `statefile.Saver`. Test: `TestFailedSaveOfTheTableIsRepeated`.
