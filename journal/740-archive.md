# Archived indices

An index moves to a repository as the files of one copy, under its own index id, and the local search code reads them through a sparse cache. Figures are in [docs](../docs/archive.md#cost).

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The switch | One metadata transaction sets `index.archive.content` and unassigns the copies. Names, aliases and open views stay. | A second index that replaces the first, as in Elasticsearch: every resolver would need to avoid a gap and a duplicate. |
| The stored form | The copy's files and search segments as they are, with a directory | Snapshot increments: they are not addressable by row, and would be a second copy beside the index. |
| The cache | A sparse file per shard, mapped like a local segment, whose pages load before their checksum is verified. A search pins it. | A pool of blocks: every reader of a segment would pay for an indirection, also on local data. |
| Few round trips | At the first miss, the same query runs on every other segment, and its results are discarded. | A prefetch plan for each query and aggregation, which each new one would need too |
| Isolation | A second scheduler, whose jobs give up their slot while they wait | One scheduler: waiting jobs would take the started-job limit of local searches. |
| Deletion safety | Pins and deletion markers in `archives/`; each side writes its own and then lists the other's | The repository lock: an upload of hours would block all backups. |

## Wrong guesses

- **Read-ahead from runs of loaded chunks would serve scans.** A column scan reads a few pages of each 1.3 MB block of the stored batches, and leaves no run. On 3M documents it waited for 190 requests in sequence, for 7 s.
  A detector for each thread now fetches everything ahead of ascending misses. The same scan of 20M documents takes 3.5 to 4.8 s, and reads 65% of the archive instead of 25%.
- **Three steps make a scan.** One lookup ascends through a batch's metadata, a block's directory and its pages, and fetched 5 MB for nothing. It takes seven misses now.
- **A mount can describe its fields as a restore does.** A restore indexes again, and so keeps only the first type of a dynamic field. Archived segments need every type, and the exact mapping versions.

## Open

A cold search for hits or a histogram makes 7 to 9 requests in sequence, where the goal was 6: the directory, a field's header, its terms, postings, a column in growing ranges, a batch's metadata and a block.
Each segment's time bounds in the directory would save three requests for each segment outside the time range.
