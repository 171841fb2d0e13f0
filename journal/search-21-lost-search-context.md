# search-21: A scroll or point in time ended without a restart

The promise checker reported one `LOST_SEARCH_CONTEXT` with `--seed 17361 --seconds 240 --power-loss` on a busy machine. Its history was not kept.

**Search.** The same command on three cores reported none: all twelve contexts that ended had met a restart. Two more runs selected scenarios without many restarts:

| Build | `--scenarios` | Result |
|---|---|---|
| 0.3.0 | `relocation_interrupted,network_isolation` | None |
| 0.3.0 | `retention_expiry,replica_count_changes,relocation_interrupted` | One scroll got 404 without a restart: its replica was removed, and the remaining copy had compacted a hit away. |
| Fixed | The same, twice | No 404 without a restart. The second run reported two 503s; see below. |

| Suspect | Verdict |
|---|---|
| A node that has just started lacks the scroll's coordinator in its metadata, and answers 404 | Wrong guess: requests on indices wait until the node has joined. |
| The keep-alive of 70 s expires during retries | Each attempt renews it on every reachable node. |
| A late fetch request of an earlier attempt | It would give 500, which the checker also reports as `INVALID_RESPONSE`. |
| The copy under the view moves, and the other copy compacts a hit away | Gives 404 without a restart. The checker moves copies, overwrites every key many times a second and calls `_forcemerge` every 4 s. |
| A file copy replaces the content of a paused or cut-off copy | Gives 404 without a restart. |

**Cause.** A view's lease held back compaction only on its own copy, and [history-2](history-2-relocation-ends-scroll.md) read a moved view from copies without that lease.

**Fix.** When a copy closes, or a file copy of the same history replaces its content, storage maps its files and keeps its unwritten batches for the open views
(`ContentRetention`). The directory is deleted as before, so a new copy can use it. A deleted index releases them at once. `RemoteSources` remains for a copy that has
failed, and for views on nodes of 0.3.0.

**Rejected.** Leases on the other copies need messages and renewals, and still fail when the view's node is cut off, which is when it falls behind. Duplicating the content when a
context opens would keep a different heap tail alive for each of 500 contexts.

**Cost.** The disk space of a moved copy is freed only when its views close, as that of its search index already was.

**The same report without a bug.** The checker gives up after 60 s of 503, and reports that too. In the last run the node of two contexts was paused for 40 s, killed, and took 23 s to start on the
overloaded cores. The 503 was right, because a paused node keeps its contexts. Which of the two causes the first report had cannot be told without its status.

**Tests.** `RetainedHistoryTest`. `InterruptedSearchIT.scrollSurvivesARelocation` and `ReplacedHistoryIT` required the 404, and now require the hits.
