# shipper-1: The migration script changed the dynamic types of a data stream

Found by the independent test of clients. A `float` became a `long`, so `duration > 0` found nothing in the copy, and the script exited 0.

**Cause.** The script copied no mapping for a stream, so the first value in scroll order decided each type.

**Fix.** Each backing index is copied, with its own mapping, to a name of its own. The bulks are pinned to one index, so a rollover of the target changes nothing.

**Failed attempt (selection-2, selection-3, version-5).** The first fix merged the types of all backing indices into the stream's write index. Independent tests showed that it skipped
indices with other types, merged integers above 2^53 as `double`, and lost variants past the field limit.

**Cost.** Old documents are under `NAME*`, not under `NAME`, and the built-in lifecycle policy does not delete them (selection-7).

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
