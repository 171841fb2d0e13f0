# leads-10: A hung mount on one data node kept the repository locked

Found by the independent test of open leads. The snapshot stayed `IN_PROGRESS`, and all others got 503.

**Cause.** The coordinator waited 24 hours for a live node, and a blocked file operation cannot be interrupted.

**Fix.** While a task runs, its node looks up the repository directory every 5 s, and fails the task with 503 if that takes 30 s.
The coordinator does not try that node again. Task threads and monitors are per repository, so a hung mount delays no other.

**Cost.** An abandoned task can leave an unused file, which the next deletion removes.

**Test.** `RepositoryLockIT.hungMountOfADataNodeEndsTheSnapshot`.
