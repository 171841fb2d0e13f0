# template-4: A migration was refused if the target had only the scalars of a path that also has members

Found by an independent check of the fixes of migration-2 and endpoint-1, which caused it.

**Cause.** The copied mapping shows such a path as an object, which `PUT _mapping` took for a change of type.

**Fix.** The scalar stays dynamic if the update lists it with the same definition.

**Test.** `ExternalClientsIT.documentedMigrationAddsMembersToAScalarOfTheSameType`.
