# selection-1: In a mixed cluster, the logger configurations resent a bulk to the wrong index

Found by the independent check of the fix of audit-2, which caused it. A node of 0.2.0 stored a bulk after a rollover, its response was lost, and 100 lines became 199 documents.

**Cause and fix.** As in route-1: a bulk that was once sent without a pin must stay without one.

**Test.** `ExternalClientsIT.documentedPinoConfigurationResendsAnUnpinnedBulkWithoutAPin`.
