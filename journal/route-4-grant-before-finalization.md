# route-4: Before the finalization, a stopped node failed updates that revoke nothing

Found by the independent check of the fix of known-47. Adding a role to a user got 503.

**Cause.** Every update of an existing entry counted as a revocation, which below feature level 2 needs every node.

**Fix.** There, an update that only adds roles, cluster privileges or `indices` entries succeeds. An identical update and the deletion of an absent
entry still get 503, because they can repeat a revocation.

**Test.** `CredentialPartitionIT.confirmsNoRevocationThatANodeWithoutALeaseHasMissed`.
