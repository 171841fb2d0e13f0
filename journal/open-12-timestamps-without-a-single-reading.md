# open-12: A line whose timestamp had no single reading matched no time range

**Found by** the review of the documented limits. Classic syslog, `01/05/2027` and zones such as CST got `_ignored` and a warning ([611](611-timestamps-of-logging-libraries.md)), and no time filter found the line.

**Fix.** `ValueIndexer` passes such a `@timestamp` to `DateFormat.estimateTime`, with the time of the write. The mark and the warning stay, and `fields` returns the estimate.

- No stored format changes. Each operation already has the time of its request id, on every copy and through compaction. A generated id has that time too, and keeps it through updates and restores.
- Only an index that is created at feature level 4 estimates. It has the hidden setting `index.mapping.estimates_timestamps`, which a restore below that level removes. So the segments of 0.4.0 stay valid, and a rebuild changes no answer.
- A converted column leaves such values to the path for single rows, which knows the operation.

| Rejected | Why |
|---|---|
| The plain nearest reading | A file of January that is loaded in October would be in the future. A reading more than a day ahead now comes last. |
| The time of indexing | It differs between copies and rebuilds. |
| Search format 12 | The archives of 0.4.0 must stay searchable. |
| A root parameter of the mapping, as in [reports-1](reports-1-map-attribute-makes-numbers-keywords.md) | Every index would have it, so no snapshot could be restored below level 4. |
| Restoring under the original request times | One bulk for each original request, with request ids that the retry guard takes for forgotten. |

**Left to later fixes:** [updates and restores](estimates-1-estimated-timestamp-changes.md) of a document with a client's id, and [objects](estimates-2-object-as-timestamp.md).

**Cost.** One array store per queued document, and a flush of the queue per batch. An estimate tries up to eleven regular expressions. Neither was measured.

**Tests.** `LogTimestampsTest.estimatesATimeFromItsWrite`; in `TimestampFieldTest`, `estimatesAValueWithoutASingleReading` and `takesTheWriteTimeFromAGeneratedIdThatARestoreRepeats`; `KnownSearchBugsIT.estimatesATimestampWithoutASingleReading`.
