# Evidence instead of a timer

A restarted copy is promoted alone only if the final log position of its last process is known; otherwise all candidates are compared and merged, which needed a new durable field per copy.

## Problem

Release 0.1.0 recognized an old disk by the last log position that a heartbeat had recorded, and promoted any other copy once the rest had been
silent for 5 s. An image from the last second, or from a time without a quorum, passed. Started first, it became primary, and the intact copies
rolled back acknowledged writes. The simulator avoided such images. The timer's last commit is 8bc1a31.

## Evidence

| Option | Verdict |
|---|---|
| Always wait for every candidate | Safe, but a crash of all copies would then need all of them back. |
| An fsynced position on another device | Not built: an fsync per acknowledgment. |
| A `write` to `path.runtime` per group commit, as the controllers do | Not built: a system call on the acknowledgment path. |
| One store into a mapped file there | Chosen. The commit thread does it before it announces a durable position. |
| Send the record with the registration | First plan. A shutdown needed a command anyway, and both say the same: this incarnation ended at this position. So the next process sends that command before it registers, and the registration is unchanged. |

Evidence counts only for the node's latest incarnation, and it forms a chain. An old image that starts, is killed and starts again has
a perfectly good record of its second run, so the node keeps `oldestProvenIncarnation`, and a copy admitted before that is unproven.

## Comparing the copies

Promoting the "most advanced" copy is wrong even when all have reported. Slots fill out of order, so an image can hold the highest slot and
lack an acknowledged one below it. The design therefore asked for the union of all operations, except those that a copy "has voided in a later term".

**That rule was wrong as written, and could not be evaluated either.**

- Counterexample: term 2 voids operation *x* on copy A and is aborted. Term 3, led by B, keeps *x*, and a retry is acknowledged with it. If A
  returns to an image from term 2, it has voided *x* in a later term than that of *x*, so the acknowledged write is dropped. The void's term must
  be compared with the term in which the holder last *confirmed* the operation, as with the ballots of Paxos.
- Voids above the global checkpoint are not recovered, and carry no term. The copy's own term says nothing: metadata raises it as soon as an image opens.

| Option | Verdict |
|---|---|
| Plain union | Revives an operation whose void was stable on the others but not yet behind their persisted checkpoints. `FORGET_RECONCILED_TERM` is this variant. |
| Answer nothing until every copy has persisted a checkpoint past the voids | No format change, but a copy outside the set can persist the void first, and then conflicts with the union. |
| `maxSeqNo` as the ballot | It does not order aborted terms. |
| A term per slot | Exact, but every kept range would need a log record. |
| One `reconciledTerm` per copy, like the last normal view of Viewstamped Replication | Chosen. One more value in the state record and the manifest. |

The rule is now: only the copies with the highest reconciled term count, and their operations are united. It holds because nothing becomes stable in a term
before every in-sync copy has recorded that term. If the intact copy's term is lower, the higher term changed nothing and its copy is complete by itself.

The record also replaced the special log record after a file copy: an installation resets the term, so an admission follows a new record anyway.
Its mutation had stopped failing, which is how the redundancy was noticed.

## Merging before the promotion

Letting the new primary fetch the operations would need a second commit to mark it complete: otherwise a crash during the merge leaves it proven and incomplete.
The successor therefore fetches first and reports again, and the controller promotes whichever report covers all. The merge only adds operations, so it needs no undo.
Copies that are then known to be complete start the term in sync, which spares their removal and admission.

## Conflicts

The replica used to fail, while the primary kept serving. Now the primary stops, and the metadata records the conflict, so that restarts do not forget it.

The first version was wrong. A primary that was cut off from the controllers stopped, was replaced by its own replica, followed that one, and the shard served
the same history again. A copy that knows of a conflict now follows no term until the history id changes.

## After a loss of metadata

Reading that code showed that running in-sync copies were promoted at once, without a comparison and without skipping the lost terms. Now terms are skipped when the loss is accepted, every assigned
copy must report, and only covering copies are in sync. A new history skips ids too, since a lost forced promotion may have used the next one.

## What the simulator found

- Four older mutations stopped failing, because their scenarios cut the power and the new wait hid the rule under test. Three of them now kill the processes, which leaves evidence; the fourth is the one above.
- Raising `maxSeqNo` to the highest reported value survived 10,000 seeds, and has a scripted scenario.
- In 12,000 seeds with undetected images, 1,014 compared one with an intact copy and 669 asked for a merge. None failed. 690 ended early because no intact candidate was left.
- Sweeps then found intact disks taken for old ones (seeds 300124373 and 300156426 at commit 1994434). The sync of the directory had failed after `node.incarnation` was renamed, the fallback
  overwrote the new file, and a power loss undid the rename.
