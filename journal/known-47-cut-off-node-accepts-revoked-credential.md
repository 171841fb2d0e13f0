# known-47: A cut-off node accepted a revoked credential

Found by a review of the documented limits. A node without a link to the controllers accepted a deleted user until it
reconnected, and the deletion succeeded.

**Cause.** It learned of revocations only from the controllers, and shards keep serving without them.

| Option | Outcome |
|---|---|
| Announce the change to every node | Built first. It fails for a node that the revoking node cannot reach either. |
| Fail a revocation that any node misses | Rejected: it stops no node, and one dead node would fail every revocation. |
| A lease from the controller leader | Rejected: every secured cluster would stop without a quorum. |
| A lease from the leader or from half of the data nodes, and an announcement to more than half | Built. With two data nodes, one paused node failed every revocation, as the reproduction of security-6 showed. |
| A lease from the leader or from more than half of the data nodes, and an announcement to half | Chosen (`Revocations`) |

**Fix.** Both sets have a node in common, so a cut-off node either learns of the change at its next renewal or has no lease.
A revocation that some node misses waits for one lease, 5 s. A changed credential gets 503 there, and all others are served. A
deletion of keys by name announces the name, because its repetition finds no ids.

**Cost.** A node that reaches neither a quorum nor most data nodes serves only `admin`; most shards with replicas are
then unavailable there anyway. With a node down, a revocation takes 5 to 11 s, and with most data nodes down it is stored
but gets 503. A busy node asks the leader every 1.5 s, and the first request after 5 s of silence waits for it.

**Changes of the data nodes.** The majorities did not overlap if nodes joined during the partition. Counting only nodes that started before it
would fail revocations after any restart. The set that renews leases is now a metadata entry (`LeaseQuorum`), which changes as in joint
consensus: an announcement needs half of both sets, until half of the old one has recorded its replacement and so ends the leases under it.

**Upgrades.** Below feature level 2 a node has no lease, and may run 0.2.0. A revocation that such a node misses gets 503, where 0.2.0
answered 200 with `unconfirmed_nodes`. The entry lists the nodes that have not confirmed the finalization.

**Eviction.** The independent test of security suspected, and a test showed, that 10,000 later announcements evicted a record while the lease
still held. A node whose metadata is older than an evicted record now accepts no stored credential.

**Assumption.** A removed node is stopped, as the procedure demands. No rule can do without it. Most data nodes that run cut off cannot tell that from a lost
quorum, in which they must serve. The controllers cannot tell it from the loss of those nodes, after whose removal a revocation must succeed.

**Test.** `CredentialPartitionIT`, in which the revocation on a removed node is expected to fail; `LeaseQuorumTest`; `CredentialVersionsTest`.
