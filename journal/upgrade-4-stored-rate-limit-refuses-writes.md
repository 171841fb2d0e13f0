# upgrade-4: A stored `index.write.rate_limit` prevented new indices until the finalization

**Found by** the independent test of upgrades. Release 0.3.0 stores the key without effect. With it in a template, writes to new indices, rollovers and restores failed with "needs feature level 3".

**Cause.** The key was listed as a feature of level 3, although every release can store it.

**Fix.** It needs no level. Upgraded primaries had already applied a stored limit at any level.

**Cost.** A limit that is set during an upgrade does not apply to the primaries on nodes of 0.3.0. `index.lifecycle.data_stream.enabled` in a template of 0.1.0 or 0.2.0 still fails; Elasticsearch has no such setting.

**Test.** `UnfinalizedUpgradeIT.writesUnderAStoredRateLimitAndRollsAnAliasFilterBack`. `RestoreFeatureLevelIT` now expects the key to be restored.
