# connectors-11: Large index settings exhausted the controllers' heap

Found by the independent test of the clients and connectors. About 40 updates with 900 KB each under `index.merge.*` ended
controllers with 512 MB.

**Cause.** Nothing bounded the settings that are only stored, and each change of an index logs all of them.

**Fix.** The limit of controller-7 stopped the crash, at 25 updates, but each later change of that index then took 0.9 s. So an
update also cannot grow the settings of one index past 4 MiB, the size of a transaction.

**Remains.** A tenant that may create indices can still use up the limit of the metadata, as it can that of the shards.

**Test.** `MetadataMemoryIT.refusesSettingsPastTheLimitOfOneIndex`.
