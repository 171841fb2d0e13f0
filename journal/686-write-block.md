# The write block

`_block/write` is acknowledged once the primary of each shard has the block and its global checkpoint equals its highest slot.

Archiving an index needs its documents to be final. Waiting only until the primaries have the setting, as a mapping change does, is too weak twice: a write in
flight still takes effect, and a deposed primary's write can survive on a copy that is promoted later ([350](350-alias-fence.md)).

| Option | Outcome |
|---|---|
| Refuse on the coordinator | Rejected. Its metadata can be old, and a retry of a stored write would get 403. |
| Replicate the block as an operation | Rejected. A new kind of operation reaches storage, indexing and the change feed. |
| Refuse in `VersionResolver`, and compare two numbers of the primary's status | Chosen. It needs no new message. |

The comparison covers failovers because a promotion voids a whole window, and those voids become stable only when every candidate has reconciled.
With an eligible copy the checkpoint is frozen, so a shard with unstable slots stays unconfirmed, which is right: that copy could still be promoted.
The refusal passes the read barrier, like a conflict, so "not applied" holds after an attempt with an unknown outcome.

The action `readonly` marks the index, or the next poll would restore a block that an operator has lifted. It does not wait for settlement;
a step that needs final documents calls `WriteBlocks.waitUntilSettled`.

**Test.** `WriteBlockScenarioTest` has three scripted cases and 100 seeds of partitions and restarts. Without the comparison of the checkpoint, 20 of these 103 fail. The seeds first compared with the highest slot at the acknowledgment, which that mutation passed; they now use the global checkpoint. `WriteLimitIT` counts documents at the acknowledgment under load.

## Late writes to a data stream

**Found by** an independent test: with a policy of `rollover` and `readonly`, a node that was paused for 7 s answered 160 lines with 403 after it resumed, and shippers discard such lines.
A rollover followed at once by `_block/write`, without a pause, lost none of 8,140, because the window is then one request long.

**Cause.** A write to a data stream carries no alias epoch, because a late write to an earlier backing index was harmless until that index could be blocked.

| Option | Outcome |
|---|---|
| Raise the epoch at each rollover of a stream | Rejected. A node without a quorum could no longer write to any stream that has rolled over, and retries across a failover would get an unknown outcome. |
| Raise it with the block | Rejected. A retry of a stored write would get an unknown outcome after a failover, instead of its result. |
| After the refusal, the coordinator confirms the metadata and resolves the name again, once per request and index | Chosen. A stream whose write index is blocked costs one more attempt, and the refused attempt counts as failed items in the metrics. |

A write whose index is deleted meanwhile already gets 503. A bulk with `resend_index` at first kept its 403, because its lines may be in that index. A client then reported stored lines as rejected, and dropped the others.
The primary now answers a `create` of an existing id with its conflict, so the remaining refusals prove that those lines are not stored, and become the 412 that such clients follow.

**Test.** `WriteLimitIT.writeThatResolvedABackingIndexBeforeItsRolloverAndBlockReachesTheSuccessor`, which got 403 before.
