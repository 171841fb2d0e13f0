# A rack restart on 1,000 nodes

## Problem

1,000 nodes with 900 MB of heap ran on 100 machines, with 20,000 data streams of three shards and three copies, and 200,000 documents/s on 600 further shards. A rack of 100 nodes got SIGTERM, and was started 15 s after it had stopped.
On commit ef43bdc2 no answer was wrong, but the restart disturbed the whole cluster:

| Observation | Cause, from profiles of a node and of the leader |
|---|---|
| The leader changed five times in 6 s, and the stopping nodes gave up their handoffs | It sent 200 to 300 MB/s, which is all that its link carries. Each node gets every changed shard record, about 11 MB for the restart. |
| Nodes of every rack answered no health check for 2 s | A change of any node made each shard loop visit all 60,000 shards: 22% of a node's CPU, in bursts, on ten nodes per machine. So did each readiness check, and each search for a relay. |
| The leader used 1.3 cores, for a target of 1 | The balancer built an index of all assignments every second, which took most of its half core. |
| 78 streams were created per second, each with its first document | While a copy was starting, its node looked at all shards after every change, for the copies of its host: 55% of its CPU. |

## Changes

1. **The metadata knows the shards of each node** (`AssignmentTable`), in persistent sets that change only with an assignment. That is one mechanism for all the scans above, and costs one tree node per copy.
2. **The balancer builds its index only to relocate a copy.**
3. **The leader compresses each delta once.** In the model of 1,000 nodes, whose names are short, the admissions of a rack shrink from 439 to 154 KB.

| Other options | Why not |
|---|---|
| Send each node only its own shards | Every node routes to every shard, and checks the checksum of all records. |
| Let followers or nodes forward the deltas | It divides the leader's bytes by three or more, but adds a hop to every failover, and a second source of metadata. Not built. |
| Encode a record as its difference from the previous one | Smaller still, but a second encoding of every record. Not built. |

## Result

One run each, on different clusters. The three changes were not measured apart, and the second build has other changes too.

| | ef43bdc2 | 96655e6d |
|---|---|---|
| Bulk p99; search p99, ms | 5,215; 9,585 | 497; 3,264 |
| Failed documents; those whose node left a health check unanswered | 9,000; 570,000 | 0; 3,000 |
| Changes of the leader | 5 | 0 |
| The leader's cores, as the mean of the restart | 1.3 | 0.8 |
| Bytes that the leader sent | About 11 GB | 2.7 GB |
| Streams created per second | 78 | 106 |

The leader still sends 190 MB/s for a few seconds, and uses up to 1.7 cores then.

A run of the release, 0ee47c36, does not count: one creation got 503, and `create-streams` does not retry, so only 2,434 streams existed. Its cause was not traced; 45 times in that run a node outside the rack was found absent.
With those streams no request failed through the restart, the bulk p99 was 477 ms, and the leader used 0.6 cores.
