# tools-3: verify called absent copies identical

Found by the independent test of the operator's tools. With two of three copies stopped, it printed "all copies are identical" and exited 0.

**Cause.** `_verify` covers in-sync copies, and the command did not look for others.

**Fix.** It counts the copies that are not in sync, and exits 1 if there is one. The same test overwrote an id index, which `verify` still does not read: it compares operations, and reads and the scrub detect that damage.

**Test.** `CommandLineIT.verifyReportsCopiesThatItCannotCompare`.
