# History conflicts and forced promotion

Copies now compare a hash of their whole history at each reconciliation, and a forced promotion no longer keeps a duplicate, needs a restart or empties a shard unasked.

## Conflicts

After an undetectable disk image, the new primary and a returning copy can hold different operations in the same slots. The copy
noticed only a void at its own checkpoint. If both histories had passed a failover, their voids coincided, and the copy was
admitted with other documents than its primary.

| Option | Verdict |
|---|---|
| Compare the slot and term of the last stable operation, as Raft does | Not built. Slots fill out of order here, so equal last operations do not imply equal prefixes, and compaction can drop that operation. |
| A running hash in the manifest | Not built. The primary knows it only at its own checkpoint, so the copy would replay first and find the conflict afterwards. |
| The ranges of slots that each term filled | Chosen. Any prefix can be hashed without a read, and compaction does not change it. |

The manifest grows by about ten bytes per promotion and per hole that a promotion leaves. The comparison precedes the decision
to copy files, which used to overwrite a conflicting copy. A catch-up no longer reads the batch at the copy's checkpoint.

## Forced promotion and corrupt copies

| Problem | Fix |
|---|---|
| A copy that is catching up can receive a retry on the live stream before the void of its rolled-back original. Promoted then, it kept both. | A promotion voids every operation whose request it also holds from a later term. All promotions do so, since a crash can interrupt the forced one. The checker's exemption is gone. |
| A force-promoted corrupt copy waited for a primary to rebuild it. | It deletes its files. |
| `allocate_stale_primary` on an unreadable copy started the shard empty, and then overwrote the readable stale copies. The previous fix would have made that easier to reach. | The command asks the node first, and is refused. An empty shard needs `allocate_empty_primary`. |
| The only copy of a new shard, found corrupt before term 1, waited for ever. | The controller unassigns it and assigns a new one. |
| After `recover-metadata`, a forced promotion reused a lost term, and the next restart of the copies could begin another history unasked. A reused `inSyncVersion` could suppress a copy's report. Both found by reading. | The forced promotion ends the recovery of its shard, and versions are skipped like terms. |

The simulated operator no longer restarts nodes in the second and fourth case.

Two first attempts were wrong:

- The node deleted a corrupt copy of term 0 by itself. With stale metadata it was already in sync, which failed 20 of 16,337 seeds.
  It held nothing, but an exception to "in-sync files are never deleted" was worse than asking the controller.
- The node took any other `historyId` in the metadata for a forced promotion. In seed 210163687 the metadata was older than the copy, which
  deleted its in-sync files. The id must be higher.

The overlap of two file copies (seed 1100166 in [013](013-simulator.md)) now has a scenario, which holds back one background task.
