# Porting the index encodings and the indexing pipeline

The encodings and the pipeline of entries 520 to 531 replace `CopyIndexer`, offers and heap segments, whose last commit is e8392bad. They were written against release 0.2.0, and this is what had to change.

| Conflict with release 0.3.0 | Resolution | Test |
|---|---|---|
| Both sides fixed values below an object that is decided later | The undecided objects of 0.3.0 stay, and the other marker field is dropped. The other side's test passes too. | `TypeVerifierTest` |
| The pull took message type 90, an offer | Type 188, and only between nodes that support level 3. It needs no finalization: the index is derived, and its format names its directory. | `SearchUpgradeIT` |
| `awaitReindexing`, corruption in a view, a lost mapping, fatal errors, task statistics | Moved to `CopyPipeline` | `StalledThreadIT`, `DamagedFileIT`, `MetadataLossIT` |
| Flow control needs the backlog ratio | `BacklogController` stays. It is sampled only while there is a backlog, so an idle node has no tick. | `BacklogControllerTest` |
| Every search verifies its pages, and verifying prefetched | Only the first use of a page prefetches | None counts the calls |
| Phrase cursors are charged to the search | Also over templates. A tail counts its fields. | `SearchMemoryAccountingTest` |
| Hashed keywords read sources during the query | Through the history that the view retains, so a point in time survives a move. There is no remote read: if the copy fails, such a search fails. | `HashedKeywordIT` |
| Restored terms were an unlinked file that was verified once | A named file, verified by every search and deleted with its segment | `HashedKeywordTest` |

Thread priorities were not ported. The cache of a snapshot's field list was not either, because it kept a catalog reachable for every open copy.

## A limit that is enforced later is no limit

The planner sealed a tail after it had been published and found too large. A refresh of 32 shards with documents of 11,000 fields, or one document of 150,000, exhausted a heap of 256 MB (`ManyFieldsIT`).
The task that fills a tail now asks the node's `TailBudget`, and writes the segment itself if the answer is no. Only the running tasks can exceed the budget.

That was not all. At 110,000 documents/s and 20 searches/s on three nodes with one core and 1 GB each, a restart of one made both others run out of memory within 40 s: the views of 300 queued searches retained 27 tails
that had long been sealed. A sealed tail now counts until its last view closes, and while such tails exceed the limit, every refresh writes a segment. One run with that survived. Scrolls retain tails in the same way.
What a search derives for one version of a tail, such as the ordinals of a keyword, is still only estimated, once per tail.

## Substrings on a hashed keyword are slower than in release 0.3.0

One million container logs without a mapping, `_count` with a new `*abcd*` on `message.keyword` each time. The figures are CPU of the search threads in ms, from one run of 0.3.0 and two of this build, on a busy machine.

| | Index, bytes per document | First three searches | Fourth, which restores the terms | Later ones |
|---|---|---|---|---|
| 0.3.0 | 85 | 232 to 336 | 200 | 180 to 198 |
| Hashed, read from the column | 33 | 546 to 879 | 1,964 and 2,046 | 166 to 213 |

The expectation was that reading one column instead of whole sources would beat the term dictionary. It cannot: assembling the messages from their templates is 45% of the scan, which alone is more than 0.3.0 needs in all.
Finding each operation in its batch was 17%, and is now skipped without gaps; that gain was not measured. Matching takes under a tenth.

To be faster, a pattern must be matched on the templates and variables of a block without assembling its values: a literal that is in no template and fits no variable excludes the block. That needs an API of
`common.column.message`, and was not built.
