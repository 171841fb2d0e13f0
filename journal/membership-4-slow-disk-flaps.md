# membership-4: A node with a slow disk alternated between absent and live

**Found by** a review of replication-3. With one controller and fsyncs of 2 s, one change of the metadata was followed by 14 more in 30 s.

**Cause.** With one controller, a node syncs `cluster.witness` before it acts on any change, and sends no heartbeat if that takes long. Its absence and its return were such changes.

**Fix.** A change of only the observed states of nodes is synced within a second instead. Losing it affects no copy.

**Limit.** An independent audit showed that a node with copies still alternates (audit-7). Their removal and admission must be durable before it acts on them,
and a node that waits so long for its disk counts as absent by design.

**Test.** `ControllerClusterTest.nodeOfASoleControllerFollowsItsAbsenceWithoutWaitingForItsDisk`.
