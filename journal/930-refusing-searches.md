# Refusing searches by the time that they queue

A data node now refuses arriving searches once its requests have been late for three seconds. In a simulation at two and four times the capacity it serves 95 to 100% of its capacity, and nearly every refusal is immediate.

## Problem

On 20 overloaded machines, search queues grew to a minute. The only limit was 2,000 requests, and a cancelled request kept waiting for its views. A search needs all its nodes, so a late refusal by one wastes the work of all others.

## Design

`SearchAdmission` is pure, and [the manual](../docs/search.md#scheduling) has its rules.

| Question | Answer |
|---|---|
| What has queued? | A request's age, less its execution, the time by which [fair scheduling](562-fair-search-scheduling.md) has moved it back, and up to 5 s of waiting for views. A long search is thus not late, nor is one that waits for a failover. |
| What is a burst? | Fewer than 16 requests, or lateness of under 3 s. Only arrivals advance that state, so it needs no timer. |
| Who is refused? | The shares with a late request, and those that used at least half as much time as the median late one. |
| Another copy? | Only if the coordinator has [found that node slow](931-offloading-a-slow-node.md) while the others were not. |

## Options

`SearchAdmissionTest` simulates ten nodes with real queues. Cells are the searches served of a possible 500, and the slowest in seconds.

| Load; shares | 2; 1 | 4; 1 | 2; 24 | 4; 24 | 2; 1,000 |
|---|---|---|---|---|---|
| Refuse only late shares, and drop what has queued for 1.5 s | 500; 1.0 | 512; 1.7 | **374**; 2.7 | **236**; 1.7 | **157**; 1.7 |
| Refuse only on arrival, by usage | 500; 1.0 | 498; 1.8 | 503; **5.1** | 499; **9.1** | 492; **9.6** |
| Also among fewer than 16 requests, if one has queued for 1.5 s | 507; 1.3 | **452**; 2.0 | 494; 2.4 | 496; 2.3 | 487; 3.3 |
| The same for 2 s | 503; 1.3 | 499; 1.3 | 496; 2.4 | 489; 3.5 | 490; 4.9 |

Dropping by a deadline fails for wide searches, because each node drops different ones. The final code is the last row with one such drop, of the newest requests, when an overload begins. Its second column is 474, so that load varies between 95 and 100%.

## Real processes

Three nodes of one core, 144 shards under ingest, and 8 ordinary searches a second. For 25 s, further, expensive searches arrive on the same indices. One run each.

| Further searches per second | Build | Served: count, p50 | Refused: count, p50, slowest | Ordinary searches 15 to 20 s after the excess, p50 |
|---|---|---|---|---|
| 40, over 20 times the capacity | Before | 112, 41 s; 888 timed out | | 31 s |
| 40 | Refusal only on arrival | 173, 39 s | 827, 0.04 s, 0.5 s | Mostly refused |
| 4 | With the drop of the last 3 s | 59, 2.2 s | 41, 0.5 s, 3.2 s | 0.1 s, from 5 s on |

The second row admitted a minute of work in its first four seconds, hence the drop. It now covers 1.8 s, so that no refusal takes 2 s; that value ran only in the simulation.

## What remains

- The first two seconds of an overload are served as a burst. At 20 times the capacity they are 40 s of work.
- At twice the write capacity of 20 machines, searches took 2.3 s at the median and none was refused, because they waited for barriers for less than 5 s.
- Three nodes of one core, of which one was killed at 24,000 documents/s and 12 searches/s, were saturated, and refused 111 of 720 searches. The earlier build did not run that case.
