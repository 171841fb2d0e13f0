# history-1: `safe_to_stop` approved a primary whose two replicas could not reach each other

**Found by** the independent test of client histories. With three data nodes and a separate controller, the shard was red from the stop until the node returned. Release 0.4.0 does the same.

**Cause.** The check counted the remaining copies. No replication uses the link between replicas, so nothing had tested it.

**Fix.** If two data nodes remain, and a shard needs both, they ping each other with the request that already tests the links of controllers. Every supported release answers it.

**Rejected.** Testing every pair in a larger cluster: it opens connections between all nodes, and a third node relays a single broken link.

**Remains.** A link that loses only large packets passes, as do several broken links among three or more remaining nodes.

**Cost.** Two pings in such a cluster, and up to 4 s while the link is silent.

**Test.** `ControllerLinkIT.stopOfTheOnlyRelayBetweenTwoCopiesIsUnsafe`.
