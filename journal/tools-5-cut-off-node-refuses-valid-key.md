# tools-5: A cut-off node answered 401 to a valid key

Found by the independent test of the operator's tools. Some shippers discard their data after a 401.

**Cause.** A credential was refused by local metadata.

**Fix.** A refusal of a user or key is checked again against confirmed metadata, and is a 503 without it.

**Cost.** A wrong credential takes a round trip to the leader, which concurrent requests share.

A 403 for one index comes from local metadata, but the lease of known-47 turns it into a 503 within 5 s of a change of the
role. That lease also ends on a removed node that still runs, which `unconfirmed_nodes` cannot name.

**Test.** `CredentialPartitionIT`.
