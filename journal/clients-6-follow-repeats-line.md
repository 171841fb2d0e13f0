# clients-6: search --follow printed one line every second

Found by the independent test of clients. The document had two timestamps.

**Cause.** It was forgotten by its lowest timestamp, and matched by its highest.

**Fix.** A document is forgotten when a poll no longer returns it.

**Test.** `CommandLineIT.followPrintsEachNewDocumentOnce`.
