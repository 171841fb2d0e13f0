# scan-1: An untyped text with the `keyword` analyzer made its shard unsearchable

A comparison of queries on all fields, within and past the field limit, found it, as did the independent test of analyzers (analyzer-1). One value of a dynamic template with `"type": "text", "analyzer": "keyword"`
past the limit failed the search index, and each rebuild. Searches and `_mapping` got 503. Release 0.2.0 has it too.

**Cause.** `KeyedSink` analyzes a text and passes each token to a segment field that uses the `keyword` analyzer. Both took the shared instance,
which has one token stream per thread, so the inner use threw `TokenStream contract violation`.

**Fix.** `KeyedSink` has its own instance. The format is unchanged, because no segment with such a value could be built. There is no cost.

**Test.** `KeyedFieldsTest.indexesAnUntypedTextWithTheKeywordAnalyzer`.
