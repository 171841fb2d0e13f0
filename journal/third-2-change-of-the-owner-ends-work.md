# third-2: a change of a key's owner ends the key's background work

**Found by** the independent test of the fixes to access. It follows from [open-40](open-40-key-outlives-its-owner.md), and is deliberate.

**Symptom.** Widening the role of a tenant stopped a `_delete_by_query` of its key with an error, and its stored async searches got 404. Bulks that were creating a data stream got 503, which shippers retry.

**Decision.** The tenant's own requests have always ended in the same way, at any change of the user or its roles. Stored results are tied to the versions of those entries, which needs no comparison of patterns and cannot grant too much.
A tenant's key now follows the same rule. The manual and the upgrade steps say so. Comparing effective privileges was not built.
