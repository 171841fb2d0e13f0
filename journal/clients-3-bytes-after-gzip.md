# clients-3: ingest ignored what followed a gzip member

Found by the independent test of clients. `cat a.gz b.log | seqstore ingest` stored half of the lines and exited 0.

**Cause.** The decoder of the JDK treats an invalid header after a member as the end of input.

**Fix.** The command uses the decoder of Commons Compress, which fails there.

**Cost.** One more library. Zero padding after the last member is now an error too.

**Test.** `LogFileReaderTest.bytesAfterAGzipMemberAreNotIgnored`.
