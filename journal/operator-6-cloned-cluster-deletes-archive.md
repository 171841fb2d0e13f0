# operator-6: A cluster cloned from disk images deletes an archive of the original (open)

**Found by** the independent test of the operator's tools. A copy of a stopped node's directory ran beside the original, and its policy deleted an
archive that both used. The original's searches then got 503.

**Cause.** The clone has the uuid and the index ids of the original, so the original's pin is its own.

**No complete fix exists.** Stop a cluster, copy its disks and start the copy. In one run the old disks are discarded, which is the documented way to move nodes, and retention
must delete the archive. In another the old disks start later, and it must not. The copy reads the same disks, messages and repository in both, so it decides alike.

| Considered | Why it was not built |
|---|---|
| Identify a cluster by its addresses, machines or file identities | A move changes them, and would stop retention. A machine image keeps them. |
| A lease in the repository | It protects only an original that runs and reaches the store, and needs periodic writes to every repository. |
| A token in the repository and the metadata, replaced at each start | It detects a clone once the original has restarted, as in this report. It misses an image of a running cluster, and locks out the original if the clone starts first. |

The last two would narrow the bug, at the cost of a new repository protocol that can stop retention.

**Precaution.** The [fault model](../docs/guarantees.md#fault-model) says to deny a clone writes to the repositories.

**Test.** `KnownArchiveBugsIT#clonedClusterKeepsTheArchiveOfTheOriginal` is expected to fail.
