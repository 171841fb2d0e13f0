# queries-1: A scroll omitted hits after a compaction

The independent test of queries found it. A scroll by score for 100 overwritten order numbers ended after 20 hits, with status 200.

**Cause.** The frequency of a hashed token is counted in the sources, including those of deleted documents. A view retains only the sources of its live ones.
After a compaction and an eviction from the segment cache, the frequency fell, and the remaining hits scored above the last page.

**Fix.** `ViewSearcher.termStatistics`, from which every weight now gets its statistics, counts the hashed occurrences of live documents only. That depends on nothing but the view.
It recounts only if a segment with deletions has the token's hash.

**Cost.** One hash lookup per scored term with a digit and segment with deletions, and on a match a second, usually cached, lookup of the term in each segment.
A deleted document leaves a hashed token's frequency at once, whereas OpenSearch counts it until a merge. No format changes, so archives get the fix too.

**Rejected.**

- A lease that stops all compaction while a view is open: overlapping scrolls would stop it for ever. Cached lookups and the sources of another copy would still differ.
- Removing deleted documents from the postings: those are cached per segment, and an older view would lose its hits.
- Counting the entries of the hash list: it has groups and collisions, so scores would change without any deletion.

**Test.** `StableScoresTest`. Its first version passed without the fix: the first 32 tokens of a shape are not hashed.
