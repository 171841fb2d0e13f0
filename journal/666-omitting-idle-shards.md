# Omitting idle shards from a time range

**The first design.** [730](730-idle-indices.md) has the simpler one that was built.

## Problem

A shard outside a search's time range is skipped only after a read barrier, a view and a job. `logs-*` for 15 minutes takes 78 ms at 200 streams and 208 ms at 2,000, although ten match.
The target is twice a search of those ten, at 20,000 streams. A write may have any timestamp, so known bounds of a shard can become wrong at any time, and writes must not need the controllers.

## Options

| Option | Verdict |
|---|---|
| Bounds from the rollover time | Wrong: late and backdated writes. |
| Bounds in the metadata, which the primary revokes before its next write | Safe with confirmed metadata, but an idle stream could not be written without a quorum, and every wake-up is a commit and a publication. Right for read-only and archived indices. |
| The same, but without a quorum the primary writes and revokes later | Wrong: the primary can be cut off from a quorum that the coordinator still reaches. |
| The same with a lease on the bounds | Safety would depend on clocks ([012](012-read-barrier-or-leases.md)), and the first write would wait for the lease. |
| Each node reports which of its copies have changed | Chosen. It contacts nodes, but no shards, and adds nothing to a write's path but one flag. |

## Design

1. A copy is *idle* once its search index covers its `maxSeqNo` and it has had no operation for some seconds. Its node then appends the copy id, the mapping version and the bounds of `@timestamp` to a change log in memory.
2. Before a copy stores another operation, and so before that can be acknowledged, its shard thread appends a revocation. So do closing, a file copy, a mapping change and reindexing. Only the first operation after idleness pays for this.
3. A coordinator keeps each node's idle copies, in an index by their upper bound, with the node's incarnation and a position in its log.
4. A search omits the shards whose known bounds miss its range, and sends the position to each node that vouches for one, together with that node's query if it has one. The node answers with the changes since. The coordinator searches the revoked shards in a second round. Another incarnation, or a position that the log no longer has, revokes all.
5. A search of a pattern already confirms its metadata with the controllers, beside the query phase. An omission counts only if the shard's metadata in the confirmed version is that with which the request was sent, and names the vouching copy and incarnation as in sync.
6. Without that confirmation or that node's answer, the shard is searched as today, behind a read barrier.

## Why no acknowledged write is omitted

Take a write that was acknowledged before the search began. Every removal that it depended on was committed before that, so the confirmed metadata has it.
A copy that is in sync there either stored the write before its acknowledgment, or was admitted later and stored it before the admission, which the coordinator had seen when it sent the request.
In both cases the copy stored the write before its node answered, so either the bounds cover it or the answer has the revocation. No clock or term is involved.
An eligible copy that has been promoted changes the shard's metadata, as does a forced promotion.

The simulator should check each omission against the model's acknowledged writes, with mutations that revoke after the acknowledgment, skip the confirmation, and ignore the incarnation.

## What else the target needs

- **Equal answers.** A skipped shard today still reports field types, errors and warnings, and the keys of `terms` with `min_doc_count` 0. Omit only for a range in a top-level `filter` or `must`, on a field with one date type and no ignored values.
  Keep one shard per distinct mapping, and omit nothing for such `terms`, scrolls and points in time.
- **No work per omitted index.** At an estimated microsecond each, resolving, authorizing and validating 20,000 indices takes several times a search of ten. The coordinator has to cache a pattern's indices per metadata version and role,
  and number only the shards that it searches, except for `_doc` sorts.
