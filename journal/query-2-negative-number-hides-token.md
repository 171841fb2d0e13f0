# query-2: A negative number in an array hid a document

The independent test of queries found it, as a regression from connectors-7. Excluding `"-5"` from a query for 5 excluded the document's other values too.
Limiting the exclusion to integers of 19 or more digits caused [request-6](request-6-token-of-negative-number.md), whose fix covers both. `UnusualInputTest.matchesATokenBesideItsNegativeNumber` shows it.
