# clients-10: ingest misread U+FFFF and UTF-32

Found by the independent test of clients. A valid line was rejected, and a UTF-32 file was stored with NUL characters.

**Cause.** U+FFFF marked invalid bytes, and the UTF-32LE mark begins with that of UTF-16LE.

**Fix.** The marker is an unpaired surrogate, and both UTF-32 marks are recognized.

**Test.** `LogFileReaderTest.everyValidCharacterIsStored`, `utf32ByteOrderMarkIsHonored`.
