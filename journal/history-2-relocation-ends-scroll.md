# history-2: A relocation ended a scroll or point in time

Found by the independent check of histories. Each page after a drain got 503.

**Cause.** The view outlives its copy, but the sources were read from the closed history.

**Fix.** A view whose copy has closed reads the same sequence numbers from another copy of that `historyId`.
It gets 404 if compaction has dropped one there. A file copy still ends the view with 404. The first fix
missed queries on `_id`, and turned the 404 of a fetch phase into 503 (api-2, found by the independent check of the fix).

**Rejected.** Keeping the closed copy open for up to 24 hours would hold its disk space, and block a new copy in the same
directory.

**Test.** `InterruptedSearchIT.scrollSurvivesARelocation`.
