# queries-2: A scroll and a point in time repeated hits after a compaction

The independent test of queries found it. Paging a `match_phrase_prefix` by score returned 137 hits instead of 97.

**Cause.** Each page lists the hashed completions of the prefix from the sources. Those of deleted documents vanished with a compaction. The phrase's weight is a sum over the completions, so every score fell.

**Fix.** `PrefixTerms` takes hashed completions from live documents only, as [queries-1](queries-1-scores-changed-within-a-view.md) does for their frequencies. It costs one bit test per match.

The other readers of sources need no change. Patterns and keywords have constant scores, and `min_doc_count: 0` lists the values of live documents.

**Test.** `StableScoresTest.keepsTheScoresThroughACompaction`.
