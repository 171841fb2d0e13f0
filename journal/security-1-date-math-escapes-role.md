# security-1: Date math let a tenant take another tenant's name

Found by the independent test of security. `<tenant-{now{S}}-logs>` was authorized as `tenant-1-logs` and created as
`tenant-2-logs`. A policy did the same without a race.

**Cause.** The authorization resolved the name and discarded the result. A policy resolved the stored name without a caller.

**Fix.** `checkAuthorization` no longer resolves anything. The planner resolves a name once, and authorizes what it then
uses. Date math is stored for later rollovers only if the role also matches the name with `*` for each placeholder. A renamed
restore drops it.

A policy also increments the number, from `customer-7` to `customer-000008`. So setting `index.lifecycle.rollover_alias` needs
a role that matches the name with `*` for the number, and so does a restore of such an index under another name. Storing the creator's role with the index would have been more exact, but
outlives a change of that role.

**Remains.** Settings that an earlier release stored have no record of their creator, and still apply.

**Test.** `SecuredClusterIT.rollsOverOnlyToNamesThatTheCreatorMayUse`, `renamedRestoreRequiresPrivilegeOnSuccessors` and `refusesRolloverAliasUnlessTheRoleCoversEverySuccessor`.
