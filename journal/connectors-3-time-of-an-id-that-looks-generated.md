# connectors-3: with client ids of 23 characters, some estimated timestamps were centuries off

**Found by** the independent test of clients and connectors: 5 of 100,000 syslog lines were indexed in 2498. No release had it.

**Cause.** So that a generated id keeps its estimate through updates and restores, the write time came from any id of that form. About one client id of that length in 20,000 passes its check bits.

**Fix.** No id supplies the time. An update or a restore of a generated id inherits it, as [estimates-1](estimates-1-estimated-timestamp-changes.md) does for other ids.

**Rejected.** Ignoring a time after the request's: an id that starts with one of seven characters would still give a wrong one.

**Cost.** A restore reads the top level of every source once more, which was not measured. Restored and updated documents with a generated id and an estimate now take 9 bytes more, with the limits that estimates-1 names for a salvage and for 0.4.0.
Importing a document under its generated id is a new write.

**Tests.** `TimestampFieldTest#takesNoWriteTimeFromAClientIdOfTheGeneratedForm` failed without the fix. It replaces a test of the removed rule, whose purpose `EstimatedTimestampIT` now covers with real updates and restores.
