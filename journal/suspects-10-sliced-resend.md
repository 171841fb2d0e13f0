# suspects-10: A sliced resend stored lines twice

**Found by** reading, and reproduced by the independent test of suspected bugs. One response had 503 from its first slice and 412 from a later one.
The documented function has one pin per bulk, so it also sent the items with an unknown outcome to the new index.

**Cause.** The rule "no 412 beside an item that must be resent" saw one slice at a time.

**Fix.** `PinRedirects` applies it across the slices: a later 412 becomes 429, and an earlier one fails the whole bulk with 503. The lookups of
[archive-3](archive-3-resend-to-an-archive.md) precede it, so their failures count too.

**Cost.** The refused items wait for the others.

**Tests.** `PinRedirectsTest`, `WriteLimitIT.slicedResendNamesNoWriteIndexBesideAnUnknownOutcome`.
