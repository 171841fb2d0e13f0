# known-18: Any item of a bulk to several shards can decide a dynamic type (not a bug)

A documented limit of 0.2.0. Queries still find every value, through variants. Sorts and aggregations of a path with both numbers and texts depend on the type. Fractions [no longer do](610-dynamic-numbers.md).

**Cause.** A bulk becomes one request per shard, and those are concurrent. An operation records only its request's id and time, so two bulks that
interleave the same items differently leave identical histories.

**Failed attempt.** The coordinator parsed the items of such a bulk in order, and had their types decided before it sent them. The test then passed,
but the change had a worse bug: an item that is never stored decided types. After a `create` with `{"price": 1, "other": 1}` got 409, the following
items with `2.5` were indexed as a `long`, and `other` was in the mapping. Without the change, `price` is a `float`. A write with a new field also waited
for the controller, and the median time of a bulk of 1,000 documents rose from 10.7, 10.9 and 8.0 ms to 11.5, 12.1 and 10.8 ms, on a loaded machine.

**Why no fix is complete.** Let item 1 go to a shard that is failing over, and item 2 to a healthy one. A search of the second shard needs a type within its
refresh interval. Whether item 1 is stored is known only when its shard is back, so either choice is wrong in one of the two outcomes. A type is final,
because searches have answered with it. Waiting would let one shard stop the searches of all others. So recording each item's position in the log,
which changes the batch format, would still leave the type to timing.

That argument needs a shard that is slow or down. Where all shards store their items before the first decision, as in the test, recorded positions
could order them. That partial fix was not built.

**OpenSearch 3.5 does the same.** For a bulk with a number and then a text in each of 40 new fields, the text decided 15, 11 and 11 types with three shards,
and none with one. Here it decided 13 in each of three runs, and none with one shard.

Ordering by shard number was rejected: it is repeatable, but no closer to the order of the items.

**Test.** `FieldTypesIT.takesTheTypeFromAnyItemOfABulkToSeveralShardsAndFindsEveryValue` accepts either type, and requires that queries find both values.
