# A history checker without a search over orders

The checker uses sequence numbers as a witness of the write order, which makes linearizability one pass over a
document's requests and needs nothing but REST responses.

## Problem

The promises had to be checked by code that shares no logic with the server, on histories with millions of writes and with
many requests of unknown outcome. It was written from the design and the interface, before the server ran. The only server
function that it calls is the id-to-shard hash, to aim pinned gets and to find a document's shard history.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Search over orders, with memoization | Exponential in the number of concurrent requests, and a write with an unknown outcome stays concurrent for ever. |
| Replay the final change feed as the truth | Compaction removes overwritten versions, so the feed answers 410 exactly in the interesting runs. |
| Order all observed versions by `_seq_no`, and assign each read the earliest state that fits | Chosen. A wrong order in the sequence numbers fails the real-time check, so they need not be trusted. |

A gap in `_version` becomes a state that explains any result, and must be accounted for by a write with an unknown outcome.
That case is real: an acknowledged update can build on an unacknowledged write that is then rolled back. Append-only logs
have their own index, whose history is always complete, so loss and duplication are checked exactly there.

## Wrong guesses

- **Status 500 as an unknown outcome.** The first run passed while the logs were full of `NullPointerException`. Any error
  other than 429, 503 or 504 is now a violation. Four of the five bugs in [082](082-fault-suite-findings.md) came from that rule.
- **Every file copy as a violation of P5.** Five of six long random runs failed because the balancer had moved copies, and
  a new copy has no position to replay from. The history now records assignments. A first correction excused any node that
  some assignment omitted; a second reading found that this ignored order. Now only the first recovery after such an
  assignment is excused, never for the append-only index, and the rack restart tests assert that no assignment changes.

## Can it fail?

Besides one unit test per anomaly, four one-line mutations of the real server were each run once:

| Mutation | Scenario | Result |
|---|---|---|
| The WAL skips its fsync | All nodes lose power | Writes never resume, so the scenario fails before the checker runs |
| Reads skip the barrier | Isolated primary | 21 stale gets, 71 wrong search results, 1 order violation |
| The primary does not look up the request id | SIGKILL of each node | 8 duplicate writes, 2 failed writes applied, 6 others |
| The primary acknowledges without replicas or fsync | Isolated primary | 20 lost writes, 4 wrong search results |
