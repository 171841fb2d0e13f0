# views-2: An ignored string matches in a segment of 0.4.0 (open)

The independent test of the search fixes found this rest of [queries-3](queries-3-several-scalars-at-a-hashed-path.md). With `subobjects: false`, a keyword `a` and a text `a.b`, release 0.4.0 indexed only `u1` of
`{"a": {"b": "u1 u0"}, "a.b": "u1"}`. After the upgrade, `a.b:u0` matches it if a neighbor has `u0`. New segments do not hash such a path.

**Cause.** The postings and hashes support both strings, and the last tie-break of `ScalarSelector` prefers more hashed tokens. Preferring fewer would miss a match where the two strings are swapped.

**Why it is open.** The norm has the token count of the indexed string. But a field without norms stores 1 for every text, and a segment does not record which kind it has. In this case every norm is 1.
Deciding it needs the mapping with which the document was indexed, and the segment reader has none.

**Test.** `SeveralScalarsTest.ignoresAStringThatExtendsTheIndexedOne`, which expects the failure.
