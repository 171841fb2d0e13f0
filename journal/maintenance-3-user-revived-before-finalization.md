# maintenance-3: Before the finalization, `recover-metadata` revived a deleted user

**Found by** the independent test of maintenance procedures, on a cluster that was upgraded from 0.2.0.

**Cause.** The recovery deletes the credentials whose announced change was lost, but nothing was announced below feature level 2.

**Fix.** A change is announced at any level, to the nodes that run 0.3.0. Release 0.2.0 ignores their file.

**Limit.** A change through a node of 0.2.0 is not announced.

**Cost.** Below feature level 2, a silent node delays a change of a credential by up to 5 s more.

**Test.** `CredentialPartitionIT.confirmsNoRevocationThatANodeWithoutALeaseHasMissed` checks the announcement, without a recovery.
