# After the upgrade, `publish` refused a deployment whose `geoip_file` was a flag

**Found by** an independent test of upgrades.

**Symptom.** `deployment.toml` had `excluded_countries`, and the brokers ran with `--geoip-file`. 0.2.0 published it. The new `publish` refused every change,
even a revocation, and said that the running brokers could not start.

**Cause.** It validated each generated `config.toml` alone, without the flags and variables that only the host knows.

**Fix.** An error that the node's installed `config.toml` has too is accepted. Any other error is refused, as is any error of a new node. The check of
published settings had the same mistake since 0.2.0, so such a deployment could not change `trusted_fronts`; it uses the same rule.

**Limit.** A role reports only its first error, so an accepted one can hide a later one. The one about `geoip_file` is the broker's last. A node still refuses an invalid
published setting, and `publish` reports that.

**Test.** `TestSettingThatOnlyTheHostsHaveBlocksNoPublish`.
