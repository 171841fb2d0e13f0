# eighth-4: winston duplicates and loses lines of a bulk that never fits

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)).

**Symptom.** With `http.max_in_flight_bytes=16mb`, a pipeline that copies the message and a backlog of about 7 MiB, one logger stored 2,443 of 3,000 lines and 21,778 duplicates. Release 0.4.0 makes the same partial write; winston was not run on it.

**Cause.** The pipeline writes the items that fit, and the others get a refusal that the node never resends. winston resends the whole bulk, so the same prefix is stored each time.

**Fix.** Each round of a held bulk releases the outputs of its stored items, and then continues with those that did not fit. It ends only if a round finished no item.
That alone failed for a pipeline that chooses an index with a final pipeline: the first outputs took all memory, and none could be finished. Such a pass now stops at an eighth of the limit.

**Test.** `HeldBulkMemoryIT.bulkWhosePipelineOutputsExceedTheMemoryIsStoredOnce`, for both cases, each of which failed before its fix.
