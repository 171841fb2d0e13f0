# resend-3: A waiting health request got its result after its key was deleted

Found by the independent test of the fixes of access.

**Cause.** [access-9](access-9-revoked-key-keeps-deleting.md) listed the requests that wait, and missed this one. Its other users of `waitWhileConnected` wait for shards of an index that they have just created or will write.

**Fix.** It authenticates again after the wait.

**Test.** `SecuredClusterIT.revocationEndsAWaitingHealthRequest`.
