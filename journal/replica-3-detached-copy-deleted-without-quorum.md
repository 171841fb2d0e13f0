# replica-3: Without a quorum, a node deleted the last files of a shard

**Found by** the independent test of the core. After a relocation, both assigned copies and two of three controllers were lost. The former holder deleted its detached copy when the retention period ended.

**Cause.** `DetachedCopyCleaner` decided on the node's last metadata, in which the shard was green.

**Fix.** It decides again on metadata that the controllers have confirmed. A recorded deletion of the index is final, and needs no confirmation.

**Not changed.** On a disk that needs space, a copy of a green shard is deleted when it loses its assignment. That decision uses the metadata that has just removed it.

**Cost.** Without a quorum, detached copies free no space.

**Test.** `DetachedCopyScenarioTest#unconfirmedMetadataDeletesNoDetachedFiles`.
