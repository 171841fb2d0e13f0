# known-29: `/metrics` and the allocation reports were outside the memory budget

Found by reading. No crash was seen.

**Cause.** Their responses were not charged, so many unread ones could take any amount of memory.

**Fix.** They use `LargeResponses`, like the other reports.

**Cost.** A scrape gets 429 while the memory of reads is full.

**Test.** `ReportMemoryIT.chargesTheResponseOfMetrics`. The allocation reports have no test of their own.
