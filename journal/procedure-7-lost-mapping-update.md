# procedure-7: A mapping update that a recovery had undone could not be repeated

Found by the independent test of procedures. After `recover-metadata`, the repeated `PUT _mapping`, every search of the index and
every snapshot got 503.

**Cause.** A circular wait. The update first has the acknowledged writes indexed, and those waited for the mapping version that it was to create.

**Fix.** A copy that lacks a version asks the controllers. If they lack it too, its searches fail with `lost_mapping_exception`. An update that
gets this error proceeds, and adds one version even if it changes nothing, because several lost updates can be repeated as one.

**Rejected.** Indexing such operations under the latest mapping, or filling all lost versions with the first repeated update: the fields of a later
lost update would get dynamic types, with which that update then conflicts.

**Test.** `MetadataLossIT.lostMappingUpdatesCanBeRepeated`.
