# shippers-14: A valid spelling in OTLP JSON failed the whole export

**Found by** the independent test of shippers, with written requests: an integer with an exponent, and base64 that is URL-safe or unpadded.

**Cause.** `JsonReader` used `Long.parseLong` and Jackson's default base64.

**Fix.** An integer with an exponent or a zero fraction is expanded, unless its exponent puts it out of range. The alphabet of base64 follows from the value, and padding is optional.

**Cost.** One more pass over each integer and each base64 value.

**Test.** New rows of `convertsRecord` and `rejectsMalformedRecord`, in the test of the OTLP decoder.
