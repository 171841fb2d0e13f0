# views-2: An ignored string matched in a segment of 0.4.0

The independent test of the search fixes found this rest of [queries-3](queries-3-several-scalars-at-a-hashed-path.md). With `subobjects: false`, a keyword `a` and a text `a.b`, release 0.4.0 indexed only `u1` of
`{"a": {"b": "u1 u0"}, "a.b": "u1"}`. After the upgrade, `a.b:u0` matched it if a neighbor had `u0`. New segments do not hash such a path.

**Cause.** The postings and hashes support both strings, and the last tie-break of `ScalarSelector` prefers more hashed tokens. Preferring fewer would miss a match where the two strings are swapped.

**Fix.** On a tie, the copy's `OperationSource` parses that one operation under its own mapping version, and the scalar that the field receives wins. That covers searches, merges and archives.

**Rejected.** The norm has the token count of the indexed string. But a field without norms stores 1 for every text, and a segment does not record which kind it has.

**Cost.** One more parse for each read of such a document; not measured.

**Test.** `SeveralScalarsTest.ignoresAStringThatDiffersOnlyInTheTokenOfANeighbor`. It replaces an expected failure whose mapping accepted both strings.
