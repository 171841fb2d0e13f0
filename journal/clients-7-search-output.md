# clients-7: search printed wrong results

Found by the independent test of clients. It rounded decimals, missed non-ASCII queries without a locale, called unordered documents the newest, and used only the first URL.

**Cause.** Responses were parsed as doubles, the JVM decoded arguments as ASCII, and the other two cases were not handled.

**Fix.** Numbers keep their text, the launcher selects UTF-8 if the locale is ASCII, hits without a time are reported, and a command uses the first URL that answers.

**Test.** `CommandLineIT.searchPrintsExactNumbersThroughTheFirstRunningNode`. The locale has no test in the project.
