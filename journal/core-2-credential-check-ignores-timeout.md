# core-2: The check of a credential ignored the `timeout` of a write

Found by the independent test of the core. On a node that was cut off, a write with `timeout=1s` got its 503 after 5 s.

**Cause.** The waits for the lease and for confirmed metadata precede the handler, which alone read the parameter.

**Fix.** For a document write with a `timeout`, both waits end after what remains of it, but at least 1 s as for the other steps, and count toward it. The renewal goes on for later requests.
Elsewhere the parameter bounds one step, such as the work of the shards, so it does not apply.

**Test.** `CredentialPartitionIT.judgesNoChangedCredentialByOldMetadata`.
