# archive-11: A write at the switch to the archive waited 30 s and got 503

**Found by** the independent test of the archive: 9 to 11 of 12 clients that kept writing to an index got "timed out, outcome unknown" in place of 403.

**Cause.** A closing primary reports an unknown outcome for the requests that wait for their barrier, refusals included. Their retries then waited as in
[record-1](record-1-write-pending-at-the-archive-switch.md).

**Fix and cost.** Those of record-1: the archive lacks the request, so it gets the 403.

**Tests.** `ShardRequestRunnerTest.answersAnUncertainRequestFromTheArchive`, `ArchiveSwitchIT`.
