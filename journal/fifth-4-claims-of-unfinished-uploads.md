# fifth-4: Two unfinished uploads stopped the held clients of all tenants

**Found by** the independent test of the fixes, as a regression against 0.4.0. Two bulks declared 30 MB each and sent one line. Another tenant's Java bulk then got no answer.

**Cause.** Each claimed three times its declared length before that arrived, and the second took the share's only exemption for its whole upload.

**Fix.** The share of [fifth-1](fifth-1-deadlock-of-large-bulks.md) counts only allocated memory, and orders requests within each tenant.

**Cost.** As in 0.4.0, uploads whose real memory fills the budget leave other tenants only the reserve.

**Tests.** `HeldBulkMemoryIT.unfinishedUploadsObstructNoOtherIndex` and `WaitingShareTest.unfinishedUploadsObstructNoOtherTenantAndNoSmallRequest`.
