# Load generator and comparison method

Each document is a pure function of a seed and its number, so answers are checked without storing what was sent, and CPU time is read only when all copies have finished indexing.

## Is the generated data as hard as real logs?

100,000 documents of each, in 64 KiB blocks. Tokens were counted with a regular expression that approximates the standard
tokenizer.

| Data | Bytes | Compressed | Tokens per message | Distinct tokens |
|---|---|---|---|---|
| Loghub lines with redrawn identifiers, in the same 13 fields | 502 | 113 | 19.6 | 200,892 |
| First generator | 517 | 125 | 18.8 | 321,562 |

The first generator had fewer tokens, so each message gained a thread name (one token, about 5 bytes). Generation costs
1.4 µs per document. Cycling through a corpus file was rejected: at 500,000 documents/s, four million lines repeat every
8 s, and repeated trace ids make merges cheaper than they are.

## Wrong guesses

- A 10 s warm-up is unfair to OpenSearch. It measured 704 µs per document by default and 229 tuned, over twice the figures
  of long runs. The comparison warms up for longer.
- The `terms` check required the buckets to sum to the hit count. Small documents have no service, so it reported wrong
  answers for both systems. The aggregation now has a `missing` bucket, and the check is as strict as before.
- A run through many power losses printed no report for minutes. The likely cause, not reproduced, is a search that waited on
  a half-open connection for the 10-minute timeout. Searches are now interrupted one request timeout after a phase ends.

## Start-up time

Process start to ready for one node on 4 cores of a heavily loaded machine, two runs each:

| JVM options | Seconds | CPU seconds |
|---|---|---|
| None | 2.5, 4.3 | 6.4, 7.1 |
| Dynamic class-data archive (41 MB) | 2.7, 2.9 | 4.0, 4.4 |
| Ahead-of-time cache (63 MB) | 1.8, 2.5 | 3.6, 4.1 |

Neither cache was adopted. Both need a writable location and a training run for each build, and the plain start meets its
target on an idle machine.

## Garbage collector

The reference workload for 10 s after 14 s of warm-up, on a shared machine:

| JVM options | µs per document | Longest pause |
|---|---|---|
| **G1, the default** | 16.5, 19.7 | 28, 31 ms |
| G1 with transparent huge pages | 16.5, 18.4 | 89, 121 ms |
| Parallel collector with transparent huge pages | 18.4 | 241 ms |

Both alternatives were expected to save CPU. Neither did beyond the noise, and both lengthened pauses.
