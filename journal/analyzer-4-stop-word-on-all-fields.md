# analyzer-4: Past the field limit, a query on all fields requires a stop word

The independent test of analyzers found it, as a regression from [capacity-4](capacity-4-template-analyzer-on-all-fields.md).
Under the `english` analyzer, `the AND disk` missed `the disk is full`.

**Cause.** The common field of the `standard` analyzer is searched even without values, so it kept a clause that every other field dropped.

**Failed attempt.** Dropping such a clause if that field has no live value made results depend on the shard ([successor-1](successor-1-stop-word-by-shard.md)), and was undone.

**Open.** A fix needs the analyzers of the untyped values of all shards. It shows only if every searchable field drops the word; one date, number or keyword field requires it within the limit too.
Capacity-4 affected every index with such a template, so its fix stays.

**Test.** `KeyedFieldsTest.allFieldsDropAStopWordThatEveryUntypedPathDrops`, as an expected failure.
