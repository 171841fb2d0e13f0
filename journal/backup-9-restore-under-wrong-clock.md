# backup-9: One wrong clock during a restore made a policy delete the index early

Found by the independent test of backup. With the controller leader's clock 10 days behind, a restored index was deleted 6 s
after the clock's correction, with a write that had been acknowledged since.

**Cause.** A restore kept the snapshot's `index.lifecycle.start_date`, so the age counted from the leader's clock alone. A
rollover's `max_age` likewise compared the leader's creation time with the local clock.

**Fix.** A restore takes its start date from the latest of several clocks, as a creation does. `max_age` and `min_age` of a
rollover count from that date to the earliest clock. A rollover deletes nothing, so it does not wait for a second clock.

**Cost.** One round trip to at most eight nodes, once the local clock satisfies an age. A clock that is behind delays a
rollover by age.

**Test.** `LifecycleClockIT.keepsIndexThatWasRestoredWhileTheLeadersClockWasBehind`;
`CatalogTest.measuresRolloverAgeFromTheLatestToTheEarliestClock`.
