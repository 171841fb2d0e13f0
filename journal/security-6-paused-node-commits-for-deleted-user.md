# security-6: A deleted user recreated itself through a paused node

Found by the independent test of security. The node authenticated against its old metadata, and committed on the new.

**Cause.** Nothing authorized a change against the metadata of its plan.

**Fix.** The caller is a `CommitGuard`, which each attempt of a catalog transaction checks against the metadata on which it
commits. A deleted or expired credential gets 401. One whose password or roles changed gets 503, because a retry may be
allowed. The guard is a scoped value that the router binds, so no handler can forget it.

Allocation, node removal, voter and feature level commands are no transactions. They are checked against confirmed metadata,
and then carry the versions of the credential's entries (`EntryConditions`), because the node can pause again before it sends
them. The leader refuses them with 409 if one has changed. Below feature level 2 only a voter change carries them.

**Test.** `SecuredClusterIT.commitsNothingForUserThatWasDeletedDuringAPause`;
`ControllerClusterTest.refusesCommandAndVoterChangeWhoseConditionNoLongerHolds`.
