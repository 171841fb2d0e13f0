# A primary resigns only to a better successor

A primary behind slow links now moves only on a measurement that its successor's links are fast. If all links are slow, nothing moves.

## Problem

With four runnable threads per core, `OverloadIT` reached term 4 ([676](676-primaries-leave-slow-nodes.md)). A primary whose links were all slow resigned to the next replica *in order to find out* whether that one was better off.
The last fix excused nodes that report pauses or load, but starved network threads show as neither. In the simulator, a delay of 100 to 600 ms on every link gave term 4 on every shard.

The leader had the same kind of error: it counted a node as slow once two others had reported it, and so depended on the order in which equally slow nodes reported each other. Both rules took missing evidence for health.

## Options

| Option | Outcome |
|---|---|
| Also measure the network threads' starvation | Rejected: one more cause to enumerate. A uniformly slow network would still rotate every primary every five minutes. |
| Only the leader moves primaries, from all reports | Rejected. The peers of a node with only primaries see no lag, and so report nothing. And the nodes of a slow rack report all others, which disqualifies every reporter. |
| Keep-alives carry the sender's round trips, and the receiver measures the same links | Chosen |

The primary resigns to a replica that has a fast link, three times faster than its own, to another copy. That replica would not resign in turn, so the timer of five minutes and the order by name are gone.
For the leader, a node reports a peer as an outlier only beside such a fast link, for which it also pings the next three nodes by name.

## Cost

A shard whose peers had no reason to measure leaves its slow node a few seconds later, within 10 s in the simulator. Nodes of release 0.3.0 report no round trips, so during an upgrade no primary resigns to one for its links.

**Tests.** `SlowLinkScenarioTest`, of which five cases failed before. `MembershipScenarioTest` now expects term 1 on a uniformly slow network, where it permitted 2 to 4.
