# open-56: A test of frozen tails counted on a race

Found by CI: `ShardIndexTest.viewsAreExactWhileAFrozenTailIsWrittenAndSegmentsAreMerged` expected a view with two tails, and had seen none. All 1,500 views had the right documents.

**Cause.** A free-running thread sealed the tail, and the test counted the views that fell between a freeze and the end of its write. Nothing made that happen: the appending thread takes the same
unfair monitor, and the loop is short. The failing schedule itself was not reproduced. With the overlap forced, the product shows two tails in every round.

**Fix.** The test holds the writer at the fault point `index.frozen_tail_written`. In each of 60 rounds it appends, merges and reads there, and starts an overwrite that must wait for the segment.
The free-running test remains as `viewsAreExactBesideThreadsThatSealAndMerge`, with the assertions that hold in every order.
