# tools-5: A cut-off node answered 401 to a valid key

Found by the independent test of the operator's tools. Some shippers discard their data after a 401.

**Cause.** A credential was refused by local metadata.

**Fix.** A refusal of a user or key is checked again against confirmed metadata, and is a 503 without it.

**Cost.** A wrong credential takes a round trip to the leader, which concurrent requests share.

**Remains.** A 403 for one index still comes from local metadata if the node missed the announcement. A removed node that
still runs is not in `unconfirmed_nodes`.

**Test.** `CredentialPartitionIT`.
