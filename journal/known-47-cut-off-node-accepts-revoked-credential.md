# known-47: A cut-off node accepts a revoked credential

Found by a review of the documented limits. A node without a link to the controllers accepted a deleted user until it
reconnected.

**Cause.** It learned of revocations only from the controllers.

**Fix.** Partial. The revoking node announces the changed entries to every node, absent ones included. A node whose metadata
lacks an announced change answers 503 to that credential, and serves all others.

**Remains.** A node that the revoking node cannot reach either. It cannot tell a partition from the failure of most
controllers, in which its shards must keep serving. A lease would end that for every secured cluster, and failing the
revocation would not stop the node.

**Test.** `CredentialPartitionIT`, whose last assertion is expected to fail.
