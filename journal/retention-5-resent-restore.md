# retention-5: A resent restore got 400 although it was complete

Found by the independent test of retention. A client timed out and sent its restore again. The second request got 400, which promises that no index was left.

**Cause.** The tasks of the slower request fail once the other has opened the index, and the restore passed on their status.

**Fix.** After a failure, the restore checks on confirmed metadata whether the index is complete, and then succeeds. Any other 400 after the creation of the indices becomes 500.

**Test.** `RestoreIT.restoreSucceedsIfAnotherRequestCompletesIt`.
