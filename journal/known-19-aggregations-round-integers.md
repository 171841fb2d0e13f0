# known-19: One integer from 2^63 made aggregations round a whole field

A documented limit of 0.2.0. Once a dynamic `long` field had an `unsigned_long` variant, `terms` merged adjacent identifiers above
2^53 into one bucket, and showed the key 7 as 7.0. `multi_terms`, `composite`, `cardinality` and `docvalue_fields` rounded too.

**Cause.** No 64-bit encoding holds both ranges, so `Column` converted all variants to doubles.

**Fix.** `Column.ofExactValues` also keeps each value with its stored type. Everything that identifies a value reads that, including
`missing`, `include`, `exclude` and sorts. Metrics, ranges and histograms use doubles, as for any field.

`cardinality` also hashed 2^64 - 1 like -1. A new hash for all unsigned values was rejected, because it would count them twice
in a cluster with nodes of 0.2.0. It applies only if the search meets a signed type too.

**Cost.** One object per value of such a field, and `composite` cannot skip its values by range.

**Test.** `NumericVariantsTest`.
