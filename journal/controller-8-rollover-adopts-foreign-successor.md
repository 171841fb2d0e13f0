# controller-8: A rollover adopted the new index of another alias

Found by the independent test of the controllers and the catalog. Two aliases of one index were rolled over to different
names, and both then wrote to the same tenant's index.

**Cause.** A pending successor was identified only by the index that it replaces.

**Fix.** It also records the group, the requested name and a digest of the body. A rollover adopts it only if group and name
are equal, and its own body is equal or empty; it is authorized on the adopted name. An unnamed rollover with another body
takes the next number. A successor of release 0.2.0 is adopted only if it has the name that the request would create.

**Rejected.** Replacing a successor that does not fit: a client may have written to it by name.

**Test.** `LifecycleApiIT.adoptsOnlyTheSuccessorOfAnEqualRollover`.
