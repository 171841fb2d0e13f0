# control-1: A node that had lost an announcement renewed a cut-off node's lease

Found by the independent check of the fix of known-47. A node confirmed a revocation, and restarted on an old directory or
after a full disk. It then told a cut-off node that nothing had changed, and the deleted key wrote again.

**Cause.** It took `credential.versions` for complete.

**Fix.** A process answers only a node whose metadata is at least as new as its own registration, which follows every
revocation that an earlier process confirmed. The file now serves only the node's own checks and known-49.

**Cost.** A cut-off node loses its lease once half of the data nodes have restarted since it was cut off.

**Test.** `CredentialVersionsTest.answersForNoVersionWhoseChangesMayBeMissing`.
