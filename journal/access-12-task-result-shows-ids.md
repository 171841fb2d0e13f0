# access-12: `GET _tasks/ID` showed document ids and query values without `read`

Found by the independent test of access. A user with only `monitor` read the `failures` and the `error` of another's background deletion.

**Cause.** Only the description of a task depended on the caller; its result was attached whole.

**Fix.** Other callers get the counts, and the status and type of each error. A reader of all indices gets everything, and so does the task's own caller while its credential is unchanged, because a tenant
has no other way to learn what failed. The query between nodes has the caller in trailing fields, which 0.4.0 skips.

**Test.** `SecuredClusterIT.taskResultShowsIdsAndValuesOnlyToItsCallerAndAReaderOfAllIndices`.
