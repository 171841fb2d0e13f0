# third-3: a long index name blocked the HTTP event loops

**Found by** the independent test of the fixes to access. It was a regression from the fix of [access-11](access-11-foreign-index-takes-reserve.md) that no release had.

**Symptom.** A key with 850 patterns sent bulks to a name of 15,000 characters, and `/_health/live` took 10 s.

**Cause.** The choice of the tenant matched the name with every pattern before anything had validated it.

**Fix.** A text that is too long for a name is charged to its owner without a match.

**Test.** `TenantTest` failed without the fix.
