# A differential test of physical states

Several wrong answers of 0.4.0 came from a shortcut or a state that disagreed with the plain path. The earlier differential tests each vary one thing, such as the shard count or the archive, on segments that are too small to be hashed.

## Design

`PhysicalStateIT` starts two nodes. On one, the fault point `allowsShortcuts` disables ES|QL's index filters, counts, sorted hits and segment shortcuts, hashed tokens and keywords, and the omission of idle and archived indices.
Both take four indices through seven states: tail, sealed, overwritten, merged and compacted, rebuilt, restored and archived. The plain tail gives the expected answers to 300 requests.
A scroll and a scored point in time stay open while a fifth of the documents is replaced, merged and compacted.

The corpus has 18,400 documents, since hashing starts at 16,384 per segment. 2,900 of them have arrays, mixed types, dotted keys beside objects and a flattened field, and the bounds of eleven types.
The test checks that the hook works: the plain node omits no index, and its largest segment is larger (1.78 against 0.59 MB). It took 74 s on a machine with a load average of 90.

## Results

| Run | Requests that differed |
|---|---|
| Seed 1 | 0 of 300 |
| Seeds 2 to 5 | 3, 1, 0 and 0 of 1,000 each |
| After the fix: seed 2; seeds 6 and 7 | 0 of 1,000; 0 of 1,500 each |
| Mutation: ES\|QL's index filter accepts arrays and a bound of zero | 38 of 300 |
| Mutation: time bounds exclude their ends | 7 of 300 |
| Mutation: a hashed token's group lacks its last 16 documents | 10 of 300 |

One difference was a wrong answer, [states-1](states-1-negative-zero-in-esql-sorts.md). In the other three, an archive outside the time range did not warn of its unreadable dates. It has no match either way,
and [730](730-idle-indices.md) decided the same for idle indices, so the test ignores the warnings of a search with a time range.

## Limits

- A mistake that all paths share is invisible. The comparison with OpenSearch covers those.
- Each node has the only copy, so no segment is pulled, and no cluster has mixed releases.
- Scores are compared only within a point in time, because merges change them. ES|QL's `Warning` headers are not compared.
- No `@timestamp` is estimated, because the nodes write at different times.
