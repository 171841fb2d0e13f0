# controller-2: One wrong clock deleted a new index

Found by the independent test of the controllers and the catalog. With one clock 40 days ahead and the other nodes paused for
3 s, an index with `min_age: 30d` was deleted at an age of 15 s.

**Cause.** The clock sample dropped peers that did not answer within 1 s, and then held only the local clock.

**Fix.** A `ClockSample` is confirmed only if a peer answered, or no other node is registered. A deletion needs a confirmed
one. A creation or rollover must not wait, so it marks its date as unconfirmed; the index does not expire until a poll has
restarted its age from a confirmed sample.

**Cost.** While only one node of a larger cluster runs, its policies delete nothing.

**Test.** `CatalogTest.deletesNoIndexByTheLocalClockAlone` and `restartsAgeThatOnlyTheLocalClockStarted`.
