# suspects-17: A deletion by `username` left earlier API keys valid

Found by the independent test of suspected faults. A key that a user created before the finalization to level 3 survived `DELETE /_security/api_key` with that `username`, which answered 200.

**Cause.** The owner was recorded only from level 3, and never for a key that another key created.

**Fix.** It is recorded at every level: 0.3.0 skips the field, which restricts nothing by itself. A key of a key has the owner of its parent.

**Remains.** Nothing tells who created a key through an earlier release. Deleting all of those would stop the shippers of other users, so the response names them in `warnings`.

**Tests.** `TenantKeysIT.deletesByUsernameAKeyFromBeforeTheFinalization`, which also rolls back to 0.3.0, and `keepsTheKeysThatAnAdministratorIssuedUntilTheirDeletionByUsername`.
