# suspects-18: after a lost finalization, a new disk never got its copy

**Found by** the independent follow-up of suspects.

**Symptom.** After `recover-metadata` the cluster was at its earlier level, and a node with a new disk aborted each file copy.

**Cause.** A data directory keeps its level, so the other nodes went on writing formats that the new one had not recorded.

**Fix.** After an accepted loss, a node whose directory is above the cluster's level repeats the finalization, with the same steps as the operator's request. Only committed metadata raises a directory, and such a node could not
roll back anyway. It waits while a registered node lacks the level.

**Rejected.** Letting the receiver raise its own directory would complete the copy, but leave the features of the lost level refused.

**Test.** `MetadataLossIT#lostFinalizationIsRepeated` failed without the fix.
