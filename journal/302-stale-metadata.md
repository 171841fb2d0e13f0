# Read levels for metadata

Three ways to read metadata remain, and so does the deletion fence, because a version in each shard request would replace neither.

## Problem

A review counted four read levels, a deletion fence and a sample of eight peers, and suggested two levels and a metadata version in each shard request.
The sampled check is gone: the [alias fence](350-alias-fence.md) is that version, per index. This entry is an argument about the rest; nothing was built or measured.

| Part | Could the suggestion replace it? |
|---|---|
| [The deletion fence](201-deletion-fence.md) | No. A coordinator and all copies that are cut off together have the same old version, so no comparison between them fails. Only the deleting side can notice, by waiting for a copy. |
| Confirmed reads of patterns and aliases | No. An index that a stale coordinator omits gets no request that it could refuse. |
| Reports, which fall back to local metadata if every data node agrees | It could become a confirmed or a local read. The first fails `_cat` and `GET _alias` during the outage that an operator is examining. The second lets a cut-off node list deleted users and old aliases. The fallback is 15 lines, and stays. |
| A cluster-wide version in each shard request | It would make every write wait whenever any index changes anywhere, which puts the controllers on the write path. |
