# A ping storm on 400 nodes

## Problem

A build that had passed every test, and carried 10M documents/s on 100 nodes, collapsed under the [mixed traffic](../docs/scaling.md#mixed-traffic) on 400. It began 80 s after the start, before any fault. Release 0.3.0 carried the same traffic on the same machines.

The threads of the control lane were the largest user of CPU, and the packets tripled. The storm went on while the generators paused, so it sustained itself.

- A node that hears of a slow link to itself measures all of the sender's slow links, and reports those that it finds slow. Every node also measured any peer that reported a pause. With a few starved machines, the watched sets spread to the whole cluster:
  400 nodes pinged each other four times a second, until all links were fast at once. The simulator and the tests have too few nodes to show that.
- Those threads had just been given nice -10 ([842](842-priority-of-io-threads.md)), and so had the health monitor and the shard loops. The policy tells load from a bad link by their delays, so it now blamed the links, and removed copies and moved primaries.

## Options

One run each, on the same 100 machines. The runs of 0.4.0 also had the promise checker's clients.

| | 0.3.0 | 466ef658 | At most 16 reported links, and nice 0 | Only neighbors, and nice 0 (chosen) |
|---|---|---|---|---|
| Documents/s of 1.5M | 1.46M | 0.91M | 1.42M | 1.44M |
| Bulk p50; p99, ms | 71; 1,059 | 9,351; 57,234 | 106; 1,296 | 69; 954 |
| Search p50; p99, ms | 593; 6,689 | 7,779; 42,485 | 1,061; 6,636 | 793; 5,561 |
| Failed searches | 5 | 2,209 | 1 | 0 |
| Copies removed for a slow link or as too slow | 352 | Over 13,000 | 5,042 | 699 |
| Primaries that resigned | 984 | 35,576 | 4,139 | 803 |
| Cores of the control lane | 2.7 | 39.5 | 17.6 | 3.7 |

A primary uses a replica's measurement only for another node of the same shard. So a node now follows a report only for its *neighbors*: the nodes of its shards, and three on each side by name. That needs no limit, and the pings of a slow node no longer grow with the cluster.

The nice value was not tested apart from the limit. It went for other reasons too: under saturating writes on one machine, 6 and 7 searches finished with it and 27 and 16 without, and the collector fell behind. At 10M documents/s on the same machines,
bulks took 78; 953 ms (p50; p99) with it and 96; 864 without, and searches 494; 3,332 and 386; 1,789. The short [slice](802-scheduler-slices.md) stays, except for the health monitor.

## Wrong guesses

- **That a limit per node ends the storm.** It bounds what a node sends, not what one receives. The 16 links were the same starved nodes everywhere, and the pings kept them slow.
- **That the runs on 100 and 1,000 nodes covered the change.** The first had no more than 100 links per node, and the second had idle machines.

## What remains

Copies on starved machines are still removed and readmitted, twice as often as in the run of 0.3.0. Which machines are starved changes from run to run, so one pair does not show a difference.
