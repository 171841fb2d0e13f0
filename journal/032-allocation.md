# Allocation inside the state machine, balancing outside it

Promotion and placement run in the replicated state machine, so a rack failure is one log entry, while balancing is
planned on the leader from data that is not replicated.

## Where decisions run

If the leader computed all decisions and replicated the results, as Kafka's controller does, the simulator would need the
leader's loop too. With the decisions inside `applyCommands`, an entry names only the absent nodes. The price is that all
controllers must compute identical results, so **a release that changes a placement or promotion rule must switch it on
through a log entry**. `RandomizedControllerTest` restores a second state machine from a snapshot before every entry and
compares the bytes afterwards.

Write rates change constantly and need not survive a leader change, so the rebalancer is outside, and submits ordinary
move commands.

`AllocationTest` with 1,000 nodes, 25 racks and 40,000 shards, one run on a busy machine:

| Step | Entries | Delta bytes | Apply time |
|---|---|---|---|
| Create 40 indices of 1,000 shards and start them | 41 | 5.4 MB | 15.2 s (0.38 s per index) |
| A 40-node rack fails: about 1,600 promotions | 1 | 132 KB | 61 ms |
| Remove 4,800 copies, register the nodes, admit the copies | 3 | 751 KB | 472 ms |

A snapshot is 3.3 MB. Placement scans all nodes for each copy, which is the first row's cost. It delays a simultaneous
failover by that much, and would be the first thing to index if such indices were common.

## New shards start in term 0

Putting all copies in sync at creation saves a round trip. But if the nodes then crash before they create their files, the
copies are in sync and empty, which is indistinguishable from lost data, and the shard stays red. Nodes now create the
copy first and report it, by the same message that serves promotion after a restart.

## Copysets

Fixed disjoint triples would give each node 2 peers, which would then take all its primaries and serve all its catch-up.
Random placement of 120 copies gives about 210 peers (calculated). We place at random until a node has 12 peers, and then
charge for each new one. Measured in the same test: 12–20 peers (mean 14.5), 119–123 copies and 39–41 primaries per node.

## Wrong guesses

- The flag that bars a failed copy from promotion was not cleared by a restart. 3% of simulator seeds stayed red.
- Primaries were balanced to within 1.5 shard weights, because a handoff copies no data. On 40 real nodes this caused 205
  handoffs among 640 shards in three minutes, on saturated machines. Now a handoff needs a 25% difference.
- Handback waited only for the node's liveness to be stable. A node with a slow disk stays live, so it would have received
  the primaries that it had just resigned. Removals and resignations now restart the delay.
- A relative tolerance alone let a 5-node cluster with 6 shards and 500 documents/s move one shard twice in 20 s during
  fault tests. Moves now need an absolute difference too, and a new leader waits the whole delay.
