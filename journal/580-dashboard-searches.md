# Searches of the `dashboards` scenario

The search threads take 12 to 29% less CPU from the fourth minute on. The target of 2 to 3 times is missed, after the caches of [430](430-segment-cache.md) and the changes below.

## Problem

With the open tail, the six searches took 13.8 µs per document on the search threads of three nodes, or about 0.35 ms per search and shard. A shard has only a few segments of
8,000 documents and its tail, and each kind of search runs every 0.6 s. The time therefore goes to setting up each shard, with data that has left the processor's caches, and not to loops over documents.

## Changes

The shares are samples of the search threads in one minute of the scenario, of 10,880 before and 10,680 after. The second build also has other commits, among them lower inlining limits
for the JVM, under which unchanged code took 10 to 30% more samples.

| Change | Before | After |
|---|---|---|
| `terms` results are hash maps, not trees (building each shard's result) | 400 | 152 |
| Views of one snapshot share its searcher and verified fields | 518 | 184 |
| `TextMatches` also caches terms of up to 16,384 documents, and the segment's statistics, so a cached segment is not read (weights and scoring, without scans of the tail) | 2,190 | 1,810 |
| A term or phrase that is cached in one segment is cached on its first search of a new one | | Not measured by itself |
| Top hits are sorted by rank and merged as runs, without a heap | 264 | Not measured by itself |
| Field types are merged without encoding | 2% of a local profile | Not measured by itself |

## Measurements

Two single nodes ran side by side on a quiet machine of 8 cores, each with a third of the scenario: 15 shards, 3,750 documents and 10 searches a second, on the same seed. One had these changes and those of
[581](581-search-kinds-on-the-new-formats.md) reverted. Each node is also the coordinator of every search and renders all hits, so the values are higher than in the cluster. The second run swaps their cores,
and adds the fourth change. Values are µs per document on the search threads, in consecutive minutes.

| Build | Run 1 | Run 2 |
|---|---|---|
| Before | 31.2, 19.7, 17.3, 16.5, 19.0, 19.5, 20.0 | 25.4, 20.7, 19.1, 20.2, 19.9, 19.8, 20.9 |
| After | 25.6, 19.3, 16.1, 14.5, 16.5, 16.2, 16.2 | 25.4, 17.9, 15.9, 16.3, 16.1, 15.7, 14.9 |

## Wrong guesses

- Caching terms was expected to save most of their cost. A segment is sealed every half minute and each word recurs every few seconds, so filling the cache takes a third of what remains, and the tail is never cached.
- The text weight first kept a cursor per term and segment. The larger reservation for them refused a query at the clause limit with status 429, so it keeps term states.

## What remains

| Share | Work | Possible change |
|---|---|---|
| 17% | Scoring segments that are new, and the tail | Fill the cache from the tail's postings when it is sealed |
| 10% | Scanning the tail for each term | One scan for all terms that searches have asked for |
| 10% | Aggregators: reading and hashing 200 terms per segment, and histograms | A dictionary that a node's shards share |
| 7% | Building and rewriting the query per shard | One query per index and catalog |
| 7% | Matching a time range and a level | |
| 7% | Fetching hits | |
| 4% | Allocating the batches of collectors and aggregators | Reuse them per thread |

No item is large. A cache of whole results per shard was not built, because the tail changes every second and the range with every search.

## The port to 0.4.0

The figures above are those of commit 3c681986, with its open tail and formats. Of these changes, 0.4.0 has the hash maps of `terms` and the top hits that merge as runs.

| Not ported | Why |
|---|---|
| The encoding of hits as differences | It changes every query response, so both encodings would stay until level 2 is dropped, and no gain was measured. Without it the search messages are those of 0.3.0. |
| Merging field types without encoding them | 2% of one profile. It needs a second merge path, with its own memory accounting. |
| Shared searchers and cached terms | They belong to the pipeline and the formats of that commit. |

`TypedValue.hashCode` now mixes its bits: the doubles of small integers differ only in bits that `HashMap` mostly discards.
