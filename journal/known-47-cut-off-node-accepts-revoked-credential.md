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

**Assumption of 0.3.0.** A removed node is stopped, as the procedure demands. No rule can do without it. Most data nodes that run cut off cannot tell that from a lost
quorum, in which they must serve. The controllers cannot tell it from the loss of those nodes, after whose removal a revocation must succeed.

**Fix in 0.4.0.** The operator states it instead. The controller writes an entry (`RemovedNodes`) when it removes a node whose final position was
not recorded, and that name counts as unconfirmed. A minority of such nodes costs nothing: half of the old set confirms a later quorum,
which ends their leases, and the entries are deleted. Otherwise a revocation gets 503 until `removed_nodes_stopped=true` deletes them.

| Option | Outcome |
|---|---|
| Count every unregistered member as unconfirmed | It needs no entry, but cannot tell an orderly shutdown, and a new node with the old name would confirm for the old process. |
| The node records its own stop | A transaction at every shutdown and start, and a rollback would leave the record of a running node. |
| An entry at the removal | Chosen. A name with an entry stays out of the quorum until the entry is gone. A replacement with a new disk and address gets one too. |

A removed node that still reached the other data nodes had a second gap: all registered nodes confirmed, so the revocation did not wait for
its lease. An entry is now deleted only one lease after half of the quorum has confirmed a version above it.

**Remains.** A leader of 0.3.0 writes no entry. A replacement at the same address is taken as the end of the old process.

**Test.** `CredentialPartitionIT`; `RemovedNodesTest`; `LeaseQuorumTest`; `CredentialVersionsTest`.
