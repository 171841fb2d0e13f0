# successor-1: A stop word made a query on all fields depend on the number of shards

The independent test of the attempted fix of [analyzer-4](analyzer-4-stop-word-on-all-fields.md) found it. Under the `stop` analyzer, `disk AND 500` matched
34 of 40 equal documents on eight shards, and none on one.

**Cause.** That attempt dropped a clause according to the live documents of one shard.

**Fix.** The attempt was undone. The later fix of analyzer-4 decides for all shards together.

**Test.** `FieldLimitPropertyTest` and `KeyedFieldsTest.allFieldsRequireATermThatAPathOfAnyShardKeeps`.
