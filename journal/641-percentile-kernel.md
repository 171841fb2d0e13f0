# Percentiles: a hash table of bins, filled in batches

Percentiles by service on 3M reference documents take 309 ms of CPU (301–323) instead of 1,037 (997–1,098) in release 0.3.0, and 246 instead of 321 on container logs, in three alternating runs of `scripts/measure-searches`. The results and the wire format are the same. A full sketch takes 68 KB instead of 48.

## Problem

They took up to 4.4 times ClickHouse's CPU. The sketch kept its bins sorted, so each value needed a binary search, and each new bin moved three arrays.

## Options

Time for 1M reference documents in one shard, 200 services, on a heavily loaded machine; the range of 16 requests.

| Design | ms | |
|---|---|---|
| Sorted bins (0.3.0) | About 370, as CPU time | |
| A hash table, with the shift raised at the capacity | Not built | Each raise joins few bins, so a sketch would sort 14 times. |
| A hash table with a quarter more bins than the capacity | 180–310 | 62% of the samples were in the slot lookup. |
| The same, with up to 512 values buffered per sketch: chosen | 57–98 | |
| Sampling, as in ClickHouse | Not built | It has no error bound, and results would depend on the number of shards. |

The wrong guess was that the search and the moves were the cost. They were part of it, but consecutive documents belong to different services, so most lookups missed the cache
in either structure. The buffer turns them into sequential writes. A sketch with few values grows both arrays by a factor of four, so many small buckets stay small.
