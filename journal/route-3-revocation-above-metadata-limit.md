# route-3: Above the metadata limit, a password change got 400

Found by the independent check of the fix of tenant-2.

**Cause.** That fix refused any growth of an entry above 256 characters, but a revocation can add a few.

**Fix.** A change that adds at most 256 characters to an existing credential is exempt.

**Cost.** A holder of the cluster privilege `all` can exceed the limit by 1 MB per 4,000 such changes.

**Test.** `MetadataSizeLimitTest.refusesANewCredentialButAcceptsItsChange`.
