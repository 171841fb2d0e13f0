# sixth-2: an estimate changed if the mapping read a time out of range

**Found by** the independent test of [estimates-1](estimates-1-estimated-timestamp-changes.md), once in 45,000 generated values.

**Cause.** With `date_nanos` and `epoch_second`, epoch milliseconds give the year 58982. The encoder refused that and took the write time, which such a value does not inherit, because it has a single reading.

**Fix.** An estimate ignores a reading that the field cannot hold, and so takes the single one. The last second of `date_nanos`, which the encoder refuses, no longer counts as a fixed time.

**Test.** `EstimatedTimestampIT#keepsTheEstimateOfACopiedValueOrOneOutOfRange` failed without the fix.
