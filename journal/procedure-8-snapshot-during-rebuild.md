# procedure-8: A snapshot failed while a search index was rebuilt

Found by the independent test of procedures. After an upgrade by a full restart, a snapshot of a green cluster copied every shard, and then got 503.

**Cause.** It opens a view of each shard, so that the types of all dynamic fields are decided, and gave up after 30 s.

**Fix.** It then stores the types that are decided so far. No search has seen the others, so the restore may decide them. An index of release 0.1.0 whose
types are not collected yet still fails the snapshot, because searches of that release have seen them.

**Rejected.** Waiting for the rebuild: one index that cannot be searched would prevent every backup.

**Test.** `MetadataLossIT.lostMappingUpdatesCanBeRepeated` takes a snapshot of such an index.
