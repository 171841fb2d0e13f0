# bench-1: the benchmark reported wrong sums for `--shape=mixed`

**Found by** the [checks of the remaining fixes](952-checks-of-the-remaining-fixes.md), with `MANY_TERMS`. `NESTED_METRICS` did the same.

**Cause.** The benchmark's expectation was wrong: the buckets must add up to the hits, but a quarter of these documents lack the field.

**Fix.** For the shapes `small` and `mixed`, and for a file, these aggregations and `LOG_VOLUME` have `missing`. The check stays exact, and the requests of other shapes are unchanged.

**Test.** `BenchIT#acceptsTheBucketsOfMixedDocuments` failed without the fix.
