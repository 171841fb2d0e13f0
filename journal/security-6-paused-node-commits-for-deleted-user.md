# security-6: A deleted user recreated itself through a paused node

Found by the independent test of security. The node authenticated against its old metadata, and committed on the new.

**Cause.** Nothing authorized a change against the metadata of its plan.

**Fix.** The caller is a `CommitGuard`, which each attempt of a catalog transaction checks against the metadata on which it
commits. A deleted or expired credential gets 401. One whose password or roles changed gets 503, because a retry may be
allowed. The guard is a scoped value that the router binds, so no handler can forget it.

**Test.** `SecuredClusterIT.commitsNothingForUserThatWasDeletedDuringAPause`.
