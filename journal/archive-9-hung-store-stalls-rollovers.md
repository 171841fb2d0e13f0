# archive-9: A hung store stalled the rollover of unrelated aliases

Found by the independent test of the archive. With 30 indices in `wait_for_snapshot` and a paused store, an alias did not roll over in 150 s.

**Cause.** Each step read the snapshot on one of the shared step threads, and a failed read was not cached, so the steps waited 30 s each, in turn.

**Fix.** No step reads a repository. `RepositoryChecks` reads once per snapshot policy and poll, on a thread of its own, and then starts the steps with the result. A read that fails or takes 10 s leaves its reason
in the metadata, where `_ilm/explain` finds it. The steps also follow a failed read, so the fence of an interrupted deletion no longer blocks writes for the whole outage.
The threads for gets and verifications of archives had the same mistake, and are now per repository; that part has no test.

**Rejected.** Caching the failure: the first read still holds every thread that asks for it.

**Cost.** A metadata transaction when the reason changes.

**Test.** `RepositoryOutageIT.rollsOverBesideIndicesThatWaitForAHungStore`. As an expected failure it waited only for the successor to exist, so its next document could precede the switch, and it failed with a working store too.
