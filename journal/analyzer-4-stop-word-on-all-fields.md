# analyzer-4: Past the field limit, a query on all fields required a stop word

The independent test of analyzers found it, as a regression from [capacity-4](capacity-4-template-analyzer-on-all-fields.md).
Under the `english` analyzer, `the AND disk` missed `the disk is full`.

**Cause.** The common field of the `standard` analyzer is searched even without values, so it kept a clause that every other field dropped.

**Failed attempt.** Dropping such a clause if that field has no live value made results depend on the shard ([successor-1](successor-1-stop-word-by-shard.md)), and was undone.

**Fix.** A clause is dropped only if every typed field, and every untyped path of every shard, drops it. If all typed fields do, each shard reports what its paths make of the
clause through `FieldTypes`, and the coordinator repeats the query phase if a shard assumed wrongly (`ClauseOutcome`). The same holds for a field pattern or name in
`query_string`, which a shard without that path had kept. Below feature level 3 a clause on all fields is kept, as the nodes of 0.3.0 keep it.

**Rejected.** Recording the analyzers of untyped values in the cluster metadata: it needs a quorum during indexing and a new format, and cannot tell the paths of a pattern.

**Tests.** `FieldLimitPropertyTest`, `KeyedFieldsTest.allFieldsDropAStopWordThatEveryUntypedPathDrops` and `allFieldsRequireATermThatAPathOfAnyShardKeeps`.
