# backup-18: A recreated data stream could not be restored

A shipper recreates a deleted stream at once, with the name of the snapshot's first backing index. The restore was refused in place, and with a pattern on the name of the stream.

**Fix.** `IndexRenaming` applies the pattern to the name of the stream, and derives the names of its backing indices from the result.

**Rejected.** Applying every pattern to the name of the stream would change `(.+)` with `restored-$1`, which release 0.3.0 documents and which gives plain indices. So only
requests that got 400 have a new meaning.

**Test.** `RestoreIT.restoresARecreatedDataStreamUnderAnotherName`.
