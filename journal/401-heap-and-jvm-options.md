# Initial heap and compiler options

**Replaced for heaps of 1 GB or more** by [a fixed heap](710-fixed-heap.md).

G1 grows the heap only while pauses take over 1% of the time, so at the user's load a 4 GB heap stayed near 230 MB and was collected
about once a second. No JVM option derives the initial size from `-Xmx`, so the launcher and `cluster start` do:
**a quarter of the maximum, between 192 and 512 MB.** Nothing changes up to 768 MB, or where no heap is given.

Three nodes with `-Xmx4g`, 11,250 documents/s, 35 s after a warm-up of 20 s. Each row is one run on a busy machine, so differences
below about 0.5% are noise. Collection is the CPU time of the G1 and VM threads per node; 1% of a core is 2.7 µs per document.

| Scenario | `-Xms` | Collection, % | Pauses on three nodes: count; longest, ms | Bulk p99, ms | Resident MiB |
|---|---|---|---|---|---|
| `scattered-ids` | 192m | 2.6 | 141; 27 | 23 | 480 |
| | 192m | 1.5 | 89; 21 | 24 | 530 |
| | **512m** | 1.0 | 33; 26 | 19 | 675 |
| | 1g | 1.2 | 15; 31 | 20 | 1,000 |
| | 2g, with less inlining | 1.3 | 9; 63 | 31 | 1,590 |
| `dashboards` | 192m | 0.7 | 42; 31 | 30 | 455 |
| | **512m** | 1.0 | 12; 52 | 22 | 680 |
| | 1g | 0.9 | 6; 115 | 37 | 975 |

The gain is 1.4 to 4.3 µs in `scattered-ids`, and none in `dashboards`, where single pauses became longer. The guess that more heap
is always cheaper was wrong: above 512 MB collection cost no less, and pauses grew. A killed process also closes its sockets later
the more memory it has touched ([141](141-failover-trace.md)). An idle node's resident size is unchanged at first, and can grow to
the initial heap as it allocates.

## Options that were not adopted

| Options | Result |
|---|---|
| `-XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9` | In the first minute C2 took 8.8% instead of 12.1%, and 18.4% instead of 27.0%. The shard loop took 17% and 9% more, which may be noise. Compilation ends and slower code stays, so this needs a run at saturation on a quiet machine first. |
| `-XX:MaxTenuringThreshold=1` | 0.7% instead of 0.9% with 1 GB: within the noise. |
| `-XX:+UseCompactObjectHeaders -XX:-G1UseConcRefinement` | 1.0% instead of 1.2%, and 14 pauses instead of 15: within the noise. |
