# indexing-11: Sums omitted numbers after a loss of metadata

The independent test of indexing found it. A path got another type, and then its lost type as a variant, so old segments looked valid.
The indexed name of a variant now includes the kind of the type, as in `code#text/long`. Listing the types in the commit was rejected, because that misses imports and merges.
The fix comes from the unreleased columnar work. `TypeVerifierTest.followsAnotherTypeWhenTheLostOneReturnsAsAVariant` shows it.
