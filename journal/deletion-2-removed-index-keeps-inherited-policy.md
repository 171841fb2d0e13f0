# deletion-2: An index that was added to a data stream and removed again was deleted by the stream's policy

Found by the independent test of the fixes of deletions. No release has this bug.

**Cause.** The fix of streams-12 copied the policy of the write index to an added index, and recorded nothing, so the removal took it for the index's own.

**Fix.** The addition records the name in `index.lifecycle.data_stream.inherited_policy`, and the removal takes that policy away, unless a client has replaced it. A node of 0.4.0 would not, so an index inherits a policy only from level 4 on.

Rejected: comparing the policy with that of the write index at the removal, which can have changed since.

**Test.** `ExpiryPlannerTest.removedIndexLosesThePolicyThatItsAdditionGaveIt`.
