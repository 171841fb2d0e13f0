# thirteenth-2: An automatic recovery of metadata loses a longer retention, and the index is deleted (open)

**Found by** an independent test of the last fixes. Two dedicated controllers were cut off from the third and from the data nodes, acknowledged a change of
`min_age` to 365 days, and lost their disks. The cluster turned green with the old policy, logged no warning, and deleted the index with its files. 0.4.0 does the same.

**Cause.** `MetadataRecovery` continues without an operator if no data node has seen more than the surviving log, because no lost change can then have affected a copy.
But a lost change can be the one that would have prevented a later deletion. Such a recovery commits nothing, and the `DeletionHold` of
[operator-3](operator-3-deletion-after-metadata-loss.md) follows only from the entry of an accepted loss.

**Not fixed.** It was found after the controller was frozen for the final simulation. A fix in the module `node` alone was considered, but not built, since no signal there is reliable:

- The metadata and the witnesses of data nodes equal those of a cluster in which the change was never made.
- Only the controllers exchange `MemberStatus`, which shows the replaced directories. Neither `ControllerServer` nor `ControllerClient` exposes it or the approval.
- A controller's node could note that it started with an empty directory. That also holds for a new cluster and for the harmless replacement of one disk,
  misses corrupt and restored directories, and would commit its hold in a race with the first poll of the policies.
- A hold after every outage of the controllers would suspend retention for 12 hours after ordinary restarts, and fill disks.

`docs/cluster.md` no longer says that such a recovery is harmless. Its precaution is to keep one data node stopped, which forces `recover-metadata` and so the hold.

**A fix needs** a record of every approval for a replaced majority with existing metadata. As with an accepted loss, all voters must store it before their gates open, and the leader
must commit it before it serves. `DeletionHold.hasLoss` and `findHoldOfLastLoss` then read it too. `AcceptMetadataLoss` does not fit, because it also makes shards and credentials wait
for reports. The new command and the longer approval need a feature level, and the simulator must cover a restart between approval and commit.

**Test.** `MetadataLossIT#automaticRecoverySuspendsDeletionsByAge` is expected to fail. It stops the data node and the third controller instead of cutting links, and assigns
the policy after the recovery, so it depends on no timing.
