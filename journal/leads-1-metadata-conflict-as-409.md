# leads-1: A metadata conflict reached write items as 409

Found by the follow-up of the testers' leads. In one bulk that created 1,500 data streams, 385 items got 409. With one broken
link, `seqstore ingest` reported 1,000 stored documents and had stored none, because 409 on `create` means "already stored".

**Cause.** Every creation of a data stream rewrote one lock entry, so n concurrent creations made about n²/2 attempts. After
30 s the conflict was thrown as it was. A plan that waited 1 s for the clock of an unreachable peer lost every race.

**Fix.** `CatalogTransaction` never throws 409; its timeout is a 503. Creations commute and no longer conflict with each
other. A clock sample and the confirmations of a deletion are kept between attempts. A transaction that loses three times
joins a queue of metadata entries, for which later transactions wait. A waiter that stays at the head for 3 s is removed, so
a crash blocks nobody for longer.

**Rejected.** A mutex per node does not help a slow node against a fast one. A queue in the controller needs a new command,
so it would not work before an upgrade is finalized.

**Cost.** Two more small commits for a transaction that queues. Nodes of release 0.2.0 ignore the queue.

**Test.** `CatalogTest.commitsSlowPlanAmongContinuousChanges`, which got the 409 after 30 s.
