# A group index in place of keyword postings

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

Keywords list only the groups of 64 values in which a term occurs, and a search scans those groups of the ordinal column. That saves 5.0 bytes per document on the
reference corpus and 3.2 on container logs, and costs up to 0.7 ms per million documents for a filter that visits all of its matches.

## Method for entries 520 to 523

One thread indexed a million documents in batches of 50,000 and merged them into one segment. Searches ran through the query phase, without the fetch and the segment cache. Times are the
thread's CPU, the best repetition in 1.2 s, on a machine with a load average of 25 to 45, where differences below 30% mean nothing. Both builds returned the same hits, scores and buckets.
"Before" is commit 870bb61b.

| Step | Commit | Reference, bytes per document | Container logs |
|---|---|---|---|
| Before | 870bb61b | 89.0 | 81.6 |
| Group index | cc0ead2a | 84.1 | 78.4 |
| Templates (entry 521) | 85bfe2d7 | 65.1 | 64.2 |
| Hashed keywords (entry 522) | f928e41b | 46.7 | 35.2 |
| Shared runs, ranks and shorter entries (entry 523) | 5bdbba84 | 45.3 | 30.9 |

## Options

A keyword had postings and a column of ordinals, each of which determines the other.

| Design | Bytes beside the columns and terms, reference corpus without `trace.id` | A rare term reads |
|---|---|---|
| Postings | 7.9 | Its postings |
| No index; not built except for columns below 2,048 values | 0 | The whole column: 2 MB and 1 ms per million documents for `user.id` |
| Postings only for terms in fewer than 1 of 256 documents; estimated | About 4.5 | Its postings |
| Groups of 64: chosen | 3.0 | Its groups, and a page of the column for each |

The scan alone would break the limit on cold reads. Groups need no threshold: a common term has consecutive groups, which take one bit each.

The index is one Elias-Fano list of `ordinal * groupCount + group`, so term entries need no pointer, and a merge rebuilds it from the merged column. Copying groups was
rejected: an input's groups are not aligned with the output's, and would double at each level.

A cursor scans the column until that has cost as much as reading the index would. A sort by time creates a cursor per window and stops early, so it rarely reads the index of a common term.
A range or pattern collects its ordinals and scans once; with Lucene's rewrite it would scan a group once per term.

## Search CPU, ms per million documents

| Search | Reference: before | After | Container logs: before | After |
|---|---|---|---|---|
| Newest hits of a user or pod | 0.05 | 0.06 | 0.05 | 0.16 |
| Newest errors | 0.04 | 0.03 | 0.03 | 0.03 |
| Histogram of a host | 0.11 | 0.11 | 0.12 | 0.09 |
| Histogram of a service or namespace | 1.1 | 1.5 | 0.43 | 0.49 |
| Histogram of errors (3%) | 0.24 | 0.88 | 0.69 to 1.2 | 0.68 |
| Count of errors of a service | 0.76 | 1.2 | 0.11 | 0.45 |
| Count of a prefix | 1.4 | 2.0 | 0.08 | 0.07 |

The worst case is a term in 1 to 5% of the documents without runs: nearly every group has it, and a group takes about 45 ns.
