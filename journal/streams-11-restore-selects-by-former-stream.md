# streams-11: A restore selected an index by a data stream to which it did not belong

The independent test of the catalog found it. A restore of `*,-STREAM` omitted the renamed copy of an added backing index.

**Cause.** The copy keeps `index.lifecycle.data_stream`, and the selection trusted that setting.

**Fix.** The setting counts only if the snapshot has the index as a member of that stream, which also corrects existing snapshots.

**Cost.** None.

**Test.** `ExpiryPlannerTest.renamedCopyOfAnAddedIndexIsNotSelectedByItsStream`.
