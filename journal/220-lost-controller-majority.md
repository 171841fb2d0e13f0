# Losing most controller disks

The controllers now continue from a minority's log only if every data node proves that it saw nothing later, or an operator accepts the loss; before, they continued silently and served a stale copy.

## Problem

The rejoin gate (031) opened once all voters had answered, whatever their directories held. Kill node 3, overwrite a document,
erase nodes 1 and 2, and start all three: node 3's log still shows its copy in sync. `MetadataLossIT` is this case. The get returned
the overwritten version with status 200.

Reading the code showed three more holes of the same kind:

- Nodes compared only version numbers. Rolled-back metadata overtakes any number, and was then accepted.
- The controllers compared other nodes' witnesses only by Raft index, which grows every second under load.
- Rolled-back metadata assigns terms, incarnations, index ids and copy ids a second time.

## What can prove a minority's log current

| Evidence | Verdict |
|---|---|
| None: always ask an operator | Safe, but stops a cluster whose running data nodes know the answer |
| `cluster.witness`, written lazily | Can only contradict a log |
| The same, fsynced before each change takes effect | Not built. It adds fsyncs to both metadata steps of a failover, a node with a stalled disk stops following the metadata, and an old image of the file still looks current |
| The same, marked exact at a clean shutdown | Not built. Images are usually taken of stopped nodes |
| The erased controller's progress record | Not built. It includes uncommitted entries and log positions, so it would often refuse when no change was lost |
| A witness in `path.runtime`, written before each change takes effect | Chosen: one write to memory per version, and a disk restore does not roll it back. After a reboot it is absent, and an operator decides |

All data nodes must answer, not one per shard: the silent ones could have created an index among themselves.

## Where to stop

Letting Raft elect the survivor and stopping only the service was simpler, since the leader has the node list. But the new term
would overwrite the real log if a disk was merely unmounted, and the doubt would be forgotten once the others had caught up. So the
gates stay closed, and the survivor replays its log into a scratch state machine to learn the nodes.

## Telling branches apart

A Raft term and index do not identify an entry after a rollback, and a random id per leadership misses a leader restored with its
memory. Each version now has a CRC32C chained over the entries that produced it, and the state keeps the last 16,384 (64 KB).

## Accepting the loss

`AcceptMetadataLoss` adds 10,000,000 to every counter and revokes all primaries. The gap in versions also ends the comparison with
old witnesses, so no node needs a list of accepted branches. A new history for every shard was the simple rule, but copies all data
after a site-wide power loss; it is now started only where an assigned copy could not be compared. The command works through a
file, because without metadata no HTTP user can be authenticated.

## A regression avoided

Ratis reports a torn last entry as a checksum failure, which marked the directory as replaced. All controllers write an entry at
the same time, so the stricter gate would have needed an operator after some ordinary power losses. An invalid last entry with an
all-zero sector is now removed before Ratis opens the log.

## A received snapshot was not durable

A later run with real power losses showed that Ratis acknowledges a received snapshot without an fsync. The controller set the
empty file aside, and continued as a voter with a log that had no beginning. Once it was elected, no request was answered. The
snapshot is now fsynced before the reply, and a log that does not cover a lost snapshot counts as a corrupt directory.
