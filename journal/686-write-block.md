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
