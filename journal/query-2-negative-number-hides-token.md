# query-2: A negative number in an array hid a document

The independent test of queries found it, as a regression from connectors-7. Excluding `"-5"` from a query for 5 excluded the document's other values too.
The exclusion now applies only to integers of 19 or more digits, which must compare exactly. `UnusualInputTest.matchesATokenBesideItsNegativeNumber` shows it.
