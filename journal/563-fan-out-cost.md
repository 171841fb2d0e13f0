# The CPU of the fan-out

**Not on main;** the code is in commit 3c681986. Not ported yet.

Two changes removed work that grew with shards and nodes, but gain only a few percent of a search. The fixed cost of a search is mostly thread wake-ups and cold code, and remains.

## Problem

In a warm profile of `dashboards` (870bb61b), searches had 9,852 of 62,872 samples. Merging shard results took 735 of them, opening views 487, parsing on the data nodes 383,
and the coordinator 775. Each node already merged its shards' aggregations, and passed its last hit to later shards as a bound.

## Changes

| Change | Gain by itself |
|---|---|
| A shard's hits go to the node's result without encoding, and sorted lists are merged linearly. The coordinator decodes a node's hits only while they can win, and each is encoded as a difference. | Merging hits was about 470 samples, 5% of searches. In a later profile, sorting and merging them is about 370 of 15,000. The profiles are of different builds, so this is no exact comparison. Consecutive log lines take under 4 bytes instead of about 21, which matters for 330 shards of 500 hits. |
| The coordinator's thread wakes for the last response, a failure or every eighth, instead of for each. | Parking and its timer fell from 6.5% to 4.9% of the write loop's samples, which served as the reference on a busy machine: about 0.2 ms per search on three nodes, in one run each. |

## Not done

| Idea | Reason |
|---|---|
| Render more hits in the query phase, to save the second round trip | It was slower [before](161-search-latency.md), and a hit from a sealed range now costs about 1 ms. |
| Visit a node's newest shard first | Collecting sorted hits is 2% of searches. |
| Let unused contexts expire instead of releasing them | They count against the limit of open searches, and a slow search would lose its views. |
| A two-level fan-out | On 24 cold nodes the coordinator sent for 1.4 ms and merged for 1 to 7 ms, which suggests 25 to 85 ms for 230 nodes. But the nodes themselves took 13 to 54 ms, and on 40 nodes `indexing` dominated. A relay would also have to merge `terms` without truncating them again. It is the next design for a median of 30 ms on 400 nodes. |

## What remains

Three nodes, 45 shards, 40 searches a second during ingest; milliseconds of CPU per search, from one profile on a busy machine.

| Work | ms |
|---|---|
| The shards: queries, views, aggregations, rendering | 11 |
| Coordinator's thread | 2.3 |
| I/O threads, half of it in the kernel | 2.1 |
| Confirming the index pattern with the controller, at most | 1.8 |
| Parking search threads | 1.2 |
| Parsing on three nodes | 0.6 |
