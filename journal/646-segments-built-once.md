# Search segments are built once

A turn of 200,000 generated ids becomes one segment, and full segments are not merged until a shard has 128. That saves 1.2 µs per document and the transfer of the merge, and costs cold searches for a rare term three to four times the time.

## Measurement

One shard with 20M documents of `seqstore bench`, on a node with two processors, before and after `_forcemerge`. Warm figures are CPU of the search threads, the mean of 100 searches after 300. Cold ones are the first search after a restart
with the segments evicted. These are single runs on a busy machine.

| | 85 segments, as built | 11 segments |
|---|---|---|
| Index bytes per document | 61.8 | 58.5 |
| Absent trace id: warm; cold | 2.1 ms; 306 ms for 3.8 MB | 1.9 ms; 78 ms for 0.6 MB |
| Rare token: warm; cold | 3.4 ms; 152 ms for 5.9 MB | 2.4 ms; 51 ms for 1.3 MB |
| Merge CPU per document | 0 | 1.2 µs, beside 4.8 for building |

Rare terms do not need merges at this size: warm searches are within 1 ms, and a cold one reads 45 to 70 KB per segment. The cold reads are serial, so prefetching the first page of every segment would be the next step, not a merge.

## Options

| Option | Verdict |
|---|---|
| Merge everything up to 256 MB, as before | 1.2 µs on the primary, and each replica writes the index twice. |
| Never merge a full segment | Each segment is a mapping, and Linux allows 65,530 by default. At 4 to 14 MB each, a node would reach that with 260 to 900 GB of index. |
| Merge small segments up to 16 MB, and full ones above 128 per shard | Chosen. A shard of up to about 25M documents is built once, and a larger one pays the merge for its older part. Mapping segments on demand would remove that rule. |
| Seal a tail at a quarter of a batch (entry 531) | Removed: a searched shard then had only segments of 50,000. The node's budget bounds the tails. |

A batch is 230,000 operations, so that a turn and the bulks that end it leave no tiny remainder. Half a batch that has not grown for 3 s is written at once. A builder may take 320 MB instead of 128, if the heap allows it.

## Wide searches

1,000 indices with three copies on three nodes with 2 GB of heap took 3,000 documents/s in bulks of 30, without a mapping, and one search of all indices every 2 s. In 75 s, 2,329 segment files were created on the three nodes: 0.8 per copy,
as `indexing.max_delay` implies. The live heap of each node was 171 to 178 MB. The first search took 3.9 s, and those after the first 10 s 0.07 to 0.25 s. Release 0.3.0 was not run in this setup.
