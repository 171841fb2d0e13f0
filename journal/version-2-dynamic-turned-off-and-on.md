# version-2: After `dynamic` was turned off and on again, a migrated copy omitted values

Found by the independent test of the fix of field-7. That fix caused it.

**Cause.** Each earlier version listed all of today's dynamic fields. Applying the version with `"dynamic": false` then made the later ones explicit.

**Fix.** A field that a static version omits was created after it, so no version up to that one lists it.

**Test.** `ExternalClientsIT.documentedMigrationKeepsAFieldThatFollowedAStaticMapping`.
