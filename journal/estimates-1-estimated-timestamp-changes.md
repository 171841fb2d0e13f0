# estimates-1: An update or a restore changed an estimated timestamp

**Found by** the author of [open-12](open-12-timestamps-without-a-single-reading.md). It needs a client's id, and a `@timestamp` without a single reading, which is marked in `_ignored`.

**Cause.** The estimate used the time of the operation's request id. An update or a restore is a new request, and nothing stored had the first time.

**Fix.** Such an operation inherits the write time of the version that it updates or restores. The time follows the id and routing in the operation's key, after the byte 0xFF, which UTF-8 lacks.
Sealing, deltas, slices and compaction copy keys as bytes, so none of them changed. A batch with such a key has format 3 or 4, which an earlier release refuses instead of reading a wrong routing. A restore sends the time in its write item.

It is stored only in an index that estimates, and so at feature level 4, for a client's id, and if the source's `@timestamp` is neither a complete date with one meaning nor an epoch number. An update must also leave that value unchanged.
That test needs no mapping, because an estimate now takes such a reading even where the mapping's `format` refuses it.

| Rejected | Why |
|---|---|
| Follow `previousSeqNo` | Compaction removes that operation, and a restored one has none. |
| Reuse the first request id or its time | The retry guard takes it for forgotten, and one bulk has one id for all its updates. |
| Write the estimate into the source | It changes the user's document. |
| A tenth column of the batch | It adds bytes and work to every batch, or a second layout to sealing and salvage. The first plan assumed this, and so looked too large. |
| The time in every update and restore | A salvage could then rebuild the metadata of no restored batch. |

**Cost.** Bulks and searches store and do nothing more. An update, and the restore of a document with a client's id, reads the top level of its source once more, which was not measured. An inherited time takes 9 bytes.
A salvage cannot rebuild the metadata of such a batch from the id index, as with routing. A cluster of 0.4.0 cannot restore a snapshot that has one.

**`copy_to`.** A later fix covers a value that a field or a dynamic template copies to `@timestamp`, at a path of up to 512 characters. Only in an index with such a mapping, the whole source is read once more; that was not measured.

[connectors-3](connectors-3-time-of-an-id-that-looks-generated.md) extends all this to generated ids.

**Not covered.** Writing a whole document again, as an import of a salvage does, is a new write. That remains open as salvage-estimate, in `KnownSalvageBugsIT`: `_bulk` has no parameter for a write time.

**Tests.** `EstimatedTimestampIT`, `SourceTimestampsTest`, and `OperationCopyTest`.
