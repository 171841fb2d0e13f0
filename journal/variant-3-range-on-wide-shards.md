# variant-3: A range on all fields of a wide index got 429

The independent test of variants found it, with a date range, 4,000 untyped paths, 5 shards and a heap of 512 MB.
It was a cost of [request-6](request-6-token-of-negative-number.md): release 0.2.0 answered, but skipped those paths.

**Cause.** All shards must know the kinds of an untyped path. Each shard kept an assumption for each kind that a path or its `.keyword` lacked, so the memory grew with kinds times paths times shards.
The merged assumptions of a node and of the coordinator were not charged at all.

**Fix.** The kinds of a path are one set of flags, which the shards of a node merge into its result directly. It travels as the format of a field, which a coordinator of 0.2.0 verifies too. Merged assumptions are charged.

**Wrong guess.** That fixed the reported case, but the test with 8 shards and 256 MB still failed: the 2,000 typed string fields of each shard compiled an automaton each, charged at 20 KB.
`TermIntervalQuery` now compares terms with the bounds instead.

**Rejected.** One digest per index needs a second query phase whenever shards have different paths, and may never converge while new paths are written.

**Cost.** About 1 KB per path and index remains.

**Tests.** `SearchMemoryIT.answersARangeOnAllFieldsOfAWideIndex` and `KeyedFieldsTest.queriesAllFieldsOfAWideIndex` show it. `MixedTypePropertyTest.untypedMatchesDoNotDependOnShardsOrNodes` guards the answers.
