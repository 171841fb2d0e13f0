# A collapse under overload, without a fault

Ten machines at 1.5 times their capacity removed 3,494 healthy copies and handed off 3,022 primaries. Every new primary indexed its tail again, and the rate fell to a third. The run was not repeated with the fixes below before this entry.

## The chain

1. A node answered nothing on its search and recovery lanes for 8 s, while its data lane and heartbeats worked. Those two lanes share threads.
2. Its peers closed these connections. A closed recovery connection marked every copy on that node as disconnected, so they were removed at once.
3. The leader counted those removals as reports of a [slow node](676-primaries-leave-slow-nodes.md), and moved its primaries to nodes that were as loaded.

| Link | Change |
|---|---|
| 2 | Only the data connection counts. `SilentRecoveryLaneTest` fails without that. |
| 3 | No primary moves from a loaded slow node to a loaded one. |
| 1 | Views are prepared on platform threads. |
| Found by the first version of that test | The first messages of a new connection ran on the control thread, so a blocked handler stopped heartbeats and the node was declared absent. They now wait for the lane's thread. |

## Why the threads fell silent

**This is inferred,** since no thread dump was taken, and three overloaded local nodes showed only about a second of such waits, in `SearchScheduler.submitJob`. Each shard of a search had a virtual thread, which ended in that
monitor, as do the network threads. When a monitor is released to a virtual thread, the other waiters stay parked until that thread has a carrier. In a separate program, four platform threads
waited up to 1.2 and 1.9 s behind 2 s of queued virtual threads that used their monitor, and 5 ms if those used other monitors. It is the mechanism of [790](790-pinned-carrier-threads.md) without the deadlock.
Coordinators and imports are still virtual threads, and share monitors with platform threads at a far lower rate.

## Not kept

On 20 machines, searches queued for 6 s on one starved node while its replicas were free. I let a shard move whenever its node's measured wait was twice that of a replica plus the cost of indexing. Under overload, waits of 5 to 30 s differ that much by chance,
and each move builds another tail, so the change was dropped without a run.
