# detector-2: Nodes of 0.2.0 received new message types

**Found by** a review against `docs/upgrade.md`. Release 0.2.0 refused or ignored them.

**Cause.** `COUNT_REACHABLE_NODES` (partition-5) and `KEEP_ALIVE` were sent without any check.

**Fix.** Both go only to nodes that last registered with 0.3.0. `KNOWN_LOG_POSITION`, `ANNOUNCE_CREDENTIALS`, `READ_SOURCES` and `FIND_SEQ_NOS`
already did, and `READ_CREDENTIAL_VERSIONS` and `VERIFY_REPOSITORY` wait for the finalization.

**Rejected.** The manual of 0.2.0 allowed a new type only after the finalization. That would bring back partition-5, maintenance-3, search-20 and history-3 until then.
The manual now states the condition on the receiver.

**Limit.** A node that was just rolled back can receive such a message until the sender has its new registration. It refuses or ignores it.

**Test.** `MixedReleaseMessageIT`, with the real build of 0.2.0.
