# suspects-7: One OTLP record made the exporter discard all others

The independent check of suspected faults found it. One record with a `data_stream.dataset` of 5,000 bytes, or a body of 130 levels, gave 400 to its whole export.

**Cause.** Two guards of the decoder, on the length of a name and on the nesting of messages, reported a malformed request.

**Fix.** A long name is cut after a whole character before it is decoded. A value below level 100 is skipped without recursion; the levels above it still exceed the limit of a document,
so the usual validation rejects that record alone. Jackson keeps an object per skipped level, which is now charged to the request. It costs one comparison per value.

**Test.** `LogsRequestTest.cutsADataStreamNameOfAnyLength`, `reservesTheLevelsOfASkippedValue` and `boundsNestingAndRepeatedResources`, which used to expect the 400.
