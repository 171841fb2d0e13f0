# mixed-1: beside 0.4.0, an ES|QL sort by a double and another key got 500

**Found by** the first run of the differential corpus on a mixed cluster, with `SORT double_value, uid`. No release had it.

**Cause.** Each node derives the plan from the query. To tie -0.0 with 0.0, this release scanned such a sort, where 0.4.0 searches for hits. The coordinator then read the other strategy's response.

**Fix.** Below feature level 4, the strategy is that of 0.4.0.

**Cost.** Until the finalization, such a sort puts -0.0 before 0.0, as in 0.4.0.

**Test.** `MixedReleaseStateIT` failed without the fix.

## What else the corpus showed

Seeds 1 to 4 ran with 1,200 requests or more. The other differences come from shards that keep a defect of their release, so that the merged answer is that of neither:

| Release | Its shards |
|---|---|
| 0.3.0 | Truncate or omit the values of a field's later type, which a query of all fields also sees. The test leaves out those two fields. |
| 0.3.0 | Return a dynamic decimal with 32 bits in `docvalue_fields`, beside 64 bits from the others, and send no warnings. |
| 0.4.0 | Sort the largest or smallest `long` as null in ES\|QL, and so apart from the same value of an upgraded shard. Imitating that would confuse it with null on every shard. |
