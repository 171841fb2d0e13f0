# sixth-2: an estimate still changes if the mapping reads a time out of range

**Found by** the independent test of [estimates-1](estimates-1-estimated-timestamp-changes.md), once in 45,000 generated values. It is open, and no fix was attempted.

**Cause.** With `date_nanos` and `epoch_second`, epoch milliseconds give the year 58982. The encoder refuses that and takes the write time, where the value's single reading would be right. No write time is inherited for such a value.
