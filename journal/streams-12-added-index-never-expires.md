# streams-12: An added backing index never expired in a stream with a policy

The independent test of the catalog found it.

**Cause.** A policy is a setting of each index, and `add_backing_index` set none.

**Fix.** An added index without a policy takes that of the write index, unless the stream has a retention.

**Cost.** None. An index that was added earlier gets no policy, so that an upgrade deletes nothing.

**Test.** `ExpiryPlannerTest.addedIndexTakesThePolicyOfItsStream`.
