# The share of the shard loop

On saturated nodes of four cores, the shard loop now runs at nice -10. Bulks with client ids then took half as long, and searches a third longer.

## Problem

With both kinds of traffic on 20 machines, a bulk with client ids took 480 ms on the server, against 110 alone. About 11 threads were runnable on the three cores that the network and the host left.
A fair scheduler then gives each 0.3 cores, which is about what the loop needs. At twice the capacity there were 17, the loop got 0.18 cores, and a read barrier took 1.6 s. Every write passes the loops of up to four nodes.

## Options

Priorities were changed from outside every 12 s, at 1.4 to 1.5M documents/s without bursts. Each block is one run on other machines or another build, so compare only within it. Times are the server's p50; p99 in ms.

| | Client ids | Generated ids | Searches |
|---|---|---|---|
| **6d0782d1:** equal | 481; 1,181 | 124; 754 | 321; 1,358 |
| Nice 10 for writing segments, merges, flushes, sealing, C2 and concurrent marking | 374; 757 | 120; 529 | 212; 810 |
| Those at 15, and tails, searches and encoding at 6 | 332; 844 | 114; 577 | 246; 1,154 |
| All of them at 10 | 344; 951 | 120; 692 | 459; 2,457 |
| **80319e20 with two loops;** one machine had 45% of its time stolen: equal | 543; 1,448 | 113; 926 | 626; 2,719 |
| Nice 5 for writing segments, merges and sealing | 840; 1,834 | 184; 1,087 | 806; 1,869 |
| The same at 10 | 807; 1,992 | 182; 1,292 | 788; 2,361 |
| With flushes, C2 and marking | 786; 1,604 | 126; 945 | 678; 1,657 |
| **0b07ed7e:** equal | 485; 935 | 182; 776 | 128; 616 |
| The loop and the log's thread at -5 | 424; 833 | 182; 713 | 174; 787 |
| **At -10 (chosen, for the loop alone)** | **231; 530** | **122; 580** | 176; 935 |
| With the HTTP, search and control connections | 281; 635 | 143; 750 | 286; 1,639 |

At -10, 43% more bulks with client ids completed, which is part of what the searches lose. The log's thread waited only 0.1 s per second, so it stays ordinary.

- **Lowering the others** needs no permission. It gained less, did not repeat, cannot include the JVM's threads from inside it, and would starve indexing beside any other busy process ([552](552-fairness-between-indices.md)).
- **Raising all I/O threads** was removed once ([893](893-ping-storm-on-400-nodes.md)), because it starved searches and hid the load from the health policy. The last row shows the first again. The policy now measures the waits of all threads.
- Nodes with fewer than four processors are unchanged, since their loop could take half or all of them.

## Wrong guesses

- **That the cycles of [910](910-paced-shard-loops.md) cause the latency.** With caps of 16, 8, 4 and 0 ms and lowered background threads, client ids took 246, 279, 285 and 237 ms, generated ids 127, 104, 97 and 88, and the network 16.3, 16.9, 17.7 and 19.9 cores.
- **That TCP does.** One segment in 12,000 was sent again, and the send queues held under 45 KB in nine samples of ten.
- **That two loops would help.** Each ran for 0.14 s per second and waited for 0.6.
