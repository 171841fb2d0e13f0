# tenant-2: Updates of roles bypassed the metadata limit

Found by the independent test of security. 29 small roles, each then updated to 1 MB, ended controllers with 256 MB.

**Cause.** Every change of an existing credential was exempt, because it can be a revocation.

**Fix.** Only a change that adds at most 256 characters is exempt (route-3).

**Test.** `MetadataSizeLimitTest.refusesANewCredentialButAcceptsItsChange`.
