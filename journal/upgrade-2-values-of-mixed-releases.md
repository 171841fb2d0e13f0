# upgrade-2, upgrade-3 and suspects-12: Searches merged values of different units beside 0.3.0

**Found by** the independent tests of upgrades. A sort on epoch seconds had the wrong order, `search_after` ended after one page, and five decimals counted as ten.

**Cause.** Since 0.4.0, a dynamic `@timestamp` is a date and a dynamic `float` has 64 bits, at every feature level. Their values met those of 0.3.0 in the coordinator, or in `search_after`.

**Fix.** While a node of 0.3.0 is registered, `PreviousReleaseValues` converts what sorts and aggregations read: decimals to 32 bits, and such a timestamp back to its number. That works under a coordinator of either release.
The index has lost the unit, so each shard compares its first live timestamp with the source.

| Rejected | Why |
|---|---|
| A conversion in the coordinator | It can run 0.3.0, and the pages of `search_after` have different ones. |
| Refusing such searches on upgraded copies | In the middle of an upgrade, many shards have no other copy. |
| The feature level as the switch | The values would stay those of 0.3.0 until the finalization. |

**Not covered.** A shard whose timestamps have several units; digits below a millisecond, which can reorder lines within it; and epoch seconds in a field that 0.3.0 has as a date, where it reads them as January 1970.
The unit changes once, when the last node is upgraded.

**Cost.** Meanwhile these fields use no value ranges of segments, and a `date_histogram` on such a timestamp is as wrong as in 0.3.0.

**Test.** `UnfinalizedUpgradeIT.mergesDynamicFieldsOfBothReleases`.
