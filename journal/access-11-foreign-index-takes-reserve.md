# access-11: a tenant took another's memory reserve by naming its index

**Found by** the independent test of access.

**Symptom.** Unfinished uploads to `/second/_bulk`, by a user without a privilege on `second`, got all bulks of that index refused with 429.

**Cause.** Memory, the parsers' queue and the admission queue were charged to the first index that a request named, before any check of privileges.

**Fix.** `Tenant` decides for all three. A name on which the caller has the route's privilege is shared; any other is charged to the caller's owner. One owner could still take the whole reserve with four names,
so the reserve now has two parts of the earlier size, of which an owner takes one.

**Rejected.** Charging only the owner: one credential often ships for all indices, and hundreds of keys for one.

**Cost.** With several owners, a full budget can be exceeded by 1/4 instead of 1/8.

**Tests.** `HttpServerTest#requestWithoutThePrivilegeDoesNotTakeTheReserveOfItsIndex` fails if every name is shared. `MemoryBudgetTest#oneOwnerLeavesAPartOfTheReserveToTheOthers`.
