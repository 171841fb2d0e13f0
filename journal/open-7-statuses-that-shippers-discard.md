# open-7: A missing pipeline gave a status that shippers discard

The manual recorded it, as Elasticsearch's behavior. The independent tests of shippers and of data streams found more valid lines that got 400, 403 or 404 because of the cluster's state.

**Cause.** Errors that were written for an operator's request reached the items of a write unchanged. Only the limits on shards and metadata were converted.

**Fix.** `RejectionPolicy` decides for bulks, single writes and OTLP. These become 429: a missing or invalid stored pipeline, a damaged GeoIP file, any 400 of resolving or creating a
target except an invalid name, a 404 for a target that the request creates, and a block on the write index of a data stream or alias. A pipeline name that cannot be stored stays a 400,
and a named blocked index a 403. A handler still takes the failure of a missing called pipeline, since its author asked for that.

Other refusals in a pipeline also refuse all later items, to keep their order. A missing pipeline lasts for hours, and would have stopped a shipper's other lines, so it does that only for an item with an id.

**Cost.** A client with a misspelled pipeline retries instead of failing. An OTLP export in which only some records wait gets 503, and each retry stores the others again.

[lines-1](lines-1-blocked-stream-loses-other-records.md) and [lines-2](lines-2-missing-pipeline-stops-other-lines.md) later narrowed this, because it lost lines of other destinations.

**Wrong guess.** The first version gave 429 for every unknown name. `BulkApiIT`, which uses a name of 10,000 characters, showed that no operator can cure some.

**Test.** `IngestPipelineIT.defersOnlyTheItemsOfAMissingPipeline` and `RejectionPolicyTest`. `DocumentApiIT` (a missing pipeline), `CatalogApiIT` (an alias without a write index) and `WriteLimitIT` (a blocked data stream) now expect 429.

## Why the rest stays open

A bulk has one line that waits for an operator, perhaps for hours, and others that are stored. Its one response can do four things with that line:

| Response | Result |
|---|---|
| None until the line is stored | The sender's few request slots fill, and its healthy lines are dropped from its queue. This was built; see lines-1. |
| 429 for the item | winston, syslog-ng and OTLP exporters resend the stored lines too, and the Java ingester drops the line. pino resends only that line, in a bulk that is held, so each flush takes another of its five slots until it stops. |
| 400 or 403 | The line is dropped and reported, as today. |
| Success | It is true only if the line is stored durably elsewhere and written later. |

A short hold before the 403 would delay every bulk for the whole outage, and save only the lines of its last seconds. So only the last row keeps every line. It needs a replicated store of deferred lines, with its own quota,
access rules and replay, which is a new feature. `KnownWriteBugsIT.keepsABlockedLineOfAHeldBulkWithAnotherDestination` is the expected failure.
