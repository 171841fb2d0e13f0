# suspects-3: The retention of a stream deleted an archive that its policy was to keep

The reproduction of earlier leads found it. After `prefer_ilm: false` and a `data_retention`, the only copy of an index went with it, despite `delete_searchable_snapshot: false`.

**Cause.** A retention was converted to a policy with the default delete options.

**Fix.** A retention deletes an archive only if the policy that the index names has a `delete` action that would.

**Cost.** The archive of an index whose policy was removed, or deletes nothing, stays until a client deletes it.

**Test.** `ExpiryPlannerTest.retentionDeletesAnArchiveOnlyIfItsPolicyWould`.
