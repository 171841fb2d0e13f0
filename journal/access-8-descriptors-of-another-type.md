# access-8: A key with `role_descriptors` as an array had all privileges of its owner

Found by the independent test of access. A tenant sent the role in an array or as a string, got 200, and the key could delete an index.

**Cause.** `forEachEntry` does nothing on a node that is no object, and a key without descriptors has its owner's roles.

**Fix.** Any type but an object or null gets 400. The other members of users, roles and keys are read through `JsonFields`, which checks their types. Keys that were created this way stay as they are; the changelog says how to find them.

**Test.** `SecuredClusterIT.refusesRoleDescriptorsThatAreNoObject`.
