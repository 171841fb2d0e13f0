# shippers-3: The migration script ran the default pipeline again

**Found by** the independent test of shippers. All 20 copied documents were changed, with exit status 0.

**Cause.** The script wrote like a shipper, but its documents had already passed their pipelines.

**Fix.** It sends `pipeline=_none`. No parameter skips a final pipeline, so it removes that from a `NAME-old-SUFFIX` copy, and refuses any other target
that has one. Turning it off during the copy was rejected: shippers write to that index meanwhile, and an interrupted run would leave it off.

The script could also store a document twice, if its target rolled over between two runs. It now omits what an earlier index of the target has unchanged.

**Cost.** One search per 500 documents and earlier index of the target.

**Tests.** `ExternalClientsIT.documentedMigrationRunsNoPipeline` and `documentedMigrationRepeatsACopyAcrossARollover`.
