# ninth-5: a compressed bulk got 413 at a size that was accepted uncompressed

**Found by** the independent test of the held bulks, with `http.max_in_flight_bytes=16mb`. Release 0.4.0 does the same.

**Cause.** A body of unknown length doubles its buffer, and the unused capacity counted toward the limit of one request.

**Fix.** Above half of that limit, which the default `http.max_content_length` never reaches, the buffer grows by a sixteenth.

**Test.** `HeldBulkMemoryIT.acceptsACompressedBulkOfOverHalfTheMemory`, which failed before.
