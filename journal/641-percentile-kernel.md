# Percentiles: sorted bins, merged with radix-sorted batches

Percentiles by service on 3M documents take 176 ms of CPU instead of 937 in release 0.3.0 on the reference corpus, and 173 instead of 341 on container logs (one alternating run on a loaded machine).
The results and the wire format are the same. A full sketch takes 68 KB instead of 48.

## Problem

They took up to 4.4 times ClickHouse's CPU. The sketch kept its bins sorted, so each value needed a binary search, and each new bin moved three arrays.

## Options

Time for 1M reference documents in one shard, 200 services, on a heavily loaded machine; the range of 16 requests.

| Design | ms | |
|---|---|---|
| Sorted bins (0.3.0) | About 370, as CPU time | |
| A hash table, with the shift raised at the capacity | Not built | Each raise joins few bins, so a sketch would sort 14 times. |
| A hash table with a quarter more bins than the capacity | 180–310 | 62% of the samples were in the slot lookup. |
| The same, with up to 512 values buffered per sketch | 57–98 | 309 ms of CPU on 3M documents, and 246 on container logs. Half was still probing, and sorting to raise the shift or to send the bins. |
| Sorted bins; 2,500 buffered values are radix-sorted by the bits above the shift, and merged: chosen | About 59, as CPU time | No hash table, and merging two sketches is one pass. |
| Sampling, as in ClickHouse | Not built | It has no error bound, and results would depend on the number of shards. |

The wrong guess was that the search and the moves were the cost. They were part of it, but consecutive documents belong to different services, so most lookups missed the cache
in either structure. The buffer turns them into sequential writes. A sketch with few values grows both arrays by a factor of four, so many small buckets stay small.

With 200 services on three shards, the nodes send 1.2M bins for 3M values, so the cost per bin matters as much as that per value.

**Groups of a high-cardinality keyword** were tried beside this: replacing Lucene's `BytesRefHash` by `ByteTable` gave 94 to 105 ms against 96 to 104 in 0.3.0, so it was dropped. Half of the time is the cache miss on the slot, in either table.
Prefetching the slots of a batch, or merging the segments' sorted terms, would avoid it.
