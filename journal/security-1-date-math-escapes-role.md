# security-1: Date math let a tenant take another tenant's name

Found by the independent test of security. `<tenant-{now{S}}-logs>` was authorized as `tenant-1-logs` and created as
`tenant-2-logs`. A policy did the same without a race.

**Cause.** The authorization resolved the name and discarded the result. A policy resolved the stored name without a caller.

**Fix.** `checkAuthorization` no longer resolves anything. The planner resolves a name once, and authorizes what it then
uses. Date math is stored for later rollovers only if the role also matches the name with `*` for each placeholder. A renamed
restore drops it.

**Remains.** Date math that an earlier release stored has no record of its creator, and is still resolved.

**Test.** `SecuredClusterIT.rollsOverOnlyToNamesThatTheCreatorMayUse`.
