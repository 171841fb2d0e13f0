# clients-3: A request ignored what followed a compressed stream

Found by the independent test of clients. A gzip bulk that ended inside the header of its second member, and a deflate bulk with a second stream, got 200 for their first part.

**Cause.** The decoders of the JDK treat such bytes as the end of the input.

**Fix.** Requests use the gzip decoder of Commons Compress, and bytes after a deflate stream are an error.

**Test.** `BulkApiIT.refusesBytesAfterTheLastCompleteCompressedStream` cuts a second stream at every length, in all three encodings.
