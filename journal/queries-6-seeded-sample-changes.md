# queries-6: A seeded `random_sampler` changed when another index became idle

**Found by** the independent test of queries.

**Cause.** The hash had the shard's position among the searched shards, which omitting an idle index changes, and the document's number, which differs between copies and after merges.

**Fix.** It has the index id, the shard number and the sequence number.

**Cost.** The sampler reads `_seq_no` of each match; this was not measured. A seed selects another sample than in 0.4.0.

**Test.** `KnownSearchBugsIT.repeatsASeededSampleWithoutAnotherIndex`. It compares searches of two indices and of one, instead of waiting for an index to become idle.
