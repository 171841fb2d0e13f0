# detector-1: One fast ping cleared a slow link

**Found by** reading the logs of the failed `ImpairedLinkIT` run of link-1. The delayed node cleared an impaired link five times, and its peers never did.

**Cause.** The test's proxy delivers in bursts: the first byte waits 250 ms, and later ones go with it. Keep-alives, which are new in 0.3.0, share
the connection of the pings, so a ping shortly after one comes back in less than 175 ms. The peers' pings have no such company in the delayed direction.
`LinkMonitor` forgot a link after one fast answer, so jitter on a real network has the same effect. This follows from the code and that asymmetry; the run recorded no round trips.

**Fix.** After a slow ping, a link needs two fast ones in a row. Only the time of slow pings counts towards the 3 s. Pressure polls use the same
request and connection, so overlapping polls and pings now share one request and its round trip.

**Cost.** A repaired link is cleared one ping later. A link on which every second ping is slow now counts as impaired.

**Test.** `LinkMonitorTest.isolatedFastAnswersDoNotHideASlowLink`, `PressureMonitorTest.overlappingPollsReportTheRoundTripOfTheFirst`. The integration test and its proxy are unchanged.
