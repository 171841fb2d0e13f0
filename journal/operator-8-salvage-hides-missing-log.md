# operator-8: Salvage hides a missing log file

**Found by** the independent test of the operator's procedures. It reported 0 damaged parts with 9,600 documents absent.

**Cause.** The start trims the log past the gap, after which only the `corrupt` marker records it.

**Fix.** `salvage` reports log damage that the `corrupt` marker of the copy names.

**Cost and limits.** It recognizes the damage by the text of the marker.

**Test.** `CopySalvageTest#missingLogFileIsReportedAfterTheLogIsTrimmed`.
