# load-1: A search of an open point in time got 404 after its coordinator was paused

**Found by** the independent test under load, in 3 of 4 runs. It was a regression of [limits-2](limits-2-dead-coordinator-holds-search-memory.md).

**Cause.** A data node removes the running searches of an absent coordinator. The fetch then got 404, which the coordinator of a point in time takes as final.

**Fix.** A fetch whose context is missing gets 503, so the coordinator repeats the query. Only that shows whether the point in time has ended. The data node decides, so coordinators of earlier releases repeat it too.

**Rejected.** Repeating every 404 of a fetch would turn the 404 for a compacted hit into 503.

**Cost.** A scroll that is cleared between the two phases of a page answers that page with 503, and the next with 404.

**Test.** `InterruptedSearchIT.pointInTimeOutlastsAPauseOfItsCoordinatorBeforeTheFetch`.
