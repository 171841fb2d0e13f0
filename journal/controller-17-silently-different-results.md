# controller-17: Catalog requests had silently different results

Found by the independent test of the controllers and the catalog. `only_errors` omitted a rollover that failed at every poll.
An alias action added the whole index behind a filtered alias. A template update detached a data stream. `{"lifecycle":
null}` was acknowledged without effect. `must_exist` needed only one alias of a list.

**Cause.** Each lacked a check.

**Fix.** `_ilm/explain` plans the successor without committing it, so any node finds the error from metadata alone. `add`
skips aliases in a wildcard and refuses a named one. The update and the reset get 400, and the removal 404. The week number
is search-6.

**Remains.** A successor whose shards do not start shows in health, not in `_ilm/explain`.

**Test.** Three methods of `LifecycleApiIT` from `explainsRolloverThatCannotCreateItsIndex` on;
`AliasApiIT.selectsNoAliasAsTheIndexOfAnAction` and `requiresEachAliasOfARemovalToExist`.
