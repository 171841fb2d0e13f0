# tools-1: a salvage lost a batch with parity to one damaged sector

**Found by** the independent test of the operator's tools.

**Symptom.** One zeroed sector held the headers of a small batch and of the large one after it. The salvage exported none of 130,000 operations.

**Cause.** [Parity](open-4-parity-for-one-sector.md) was tried only for a batch that starts where the damage does. The sweep had one batch per file.

**Fix.** The XOR of a batch's later sectors is its part of the first one, after zeros. That gives both its start and its bytes, and its checksums confirm them. The small batch has no parity, and is rebuilt or reported as before.

**Test.** `SalvageSweepTest#parityRestoresABatchAfterASmallOne` failed without the fix.
