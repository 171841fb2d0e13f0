# operator-14: The salvage procedure ran the pipelines again

**Found by** the independent test of the operator's tools. A script multiplied a field of all 1,000 documents again, without an error. With `grok` and `remove`, every item got 400.

**Cause.** The export was loaded like a shipper's bulk, but a stored source is the output of its pipelines. [shippers-3](shippers-3-migration-runs-pipelines.md) was the same mistake.

**Fix.** Each `index` action of the export has `"pipeline": "_none"`, so any loader skips the default pipeline. No write can skip a final pipeline, so the documented loop
stops while the index has one, and the procedure turns it off with the writers stopped. A loop that does so itself would leave it off after an interruption.
Documents without ids are loaded by `seqstore ingest`, for which the procedure turns off both. No other tool or procedure writes stored sources through `_bulk`, except the migration script.

The procedure now also lifts the write blocks of the index, including that of a pending archive.

**Cost.** 19 bytes per exported operation, and one request per file. The target index must exist before the load.

**Test.** `SalvageIT.documentedLoopRunsNoPipeline` runs the loop of the manual.
