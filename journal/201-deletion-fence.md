# Deleting an index whose copies are cut off

A deletion now needs one in-sync copy of each shard to confirm it, because copies that were cut off acknowledged writes to an index that had been deleted and created again.

## Problem

The independent promise check cut off the two nodes that held an index. The other side deleted the index and created it again,
both with success. The two nodes then still returned the old document, and acknowledged a write that was gone after the
partition healed. Two sentences of the design met here: shards keep serving without a quorum, and an index deleted during a
node's absence stays deleted. Every earlier test had left a copy on the majority side.

## Options

| Option | Outcome |
|---|---|
| Answer `acknowledged: false` | Rejected: the writes are still lost. |
| Check only before the deletion | A partition between the check and the commit leaves the fault. |
| A "deleting" state that copies, allocation and every request understand | Not built: the same guarantee, in many more places. |
| Check first; commit the deletion with an entry that reserves the name; remove the entry once one copy of each shard has the new version | Chosen (`DeletionFence`). It costs a second Raft entry and two round trips to the copies. |

The cost: a dead node cannot be told from one that is cut off, so deleting an index whose copies are all down needs
`accept_data_loss=true`, unlike in Elasticsearch.

## Mappings and settings

The same check then found the same kind of fault in mapping updates. They waited 1 s for a silent node and succeeded anyway. A
primary without the update stamped the next write with the old mapping version, so a term or range query missed that document
for ever. Sending the coordinator's version with each write would not help when the coordinator is stale too. The update now
succeeds only once every primary has it.

## Requests that race with a deletion

While one transaction moved an alias and deleted its old index, requests that had already resolved the alias got a 404: 270 of
them in 59 switches. Shippers discard such a write. They now get a 503.
