# reports-7: ES|QL did not know the short name of a map's key

**Found by** the independent test of field types and dates. `WHERE http.method == "GET"` got `Unknown column`, although `_count` resolved the name.

**Cause.** `Field.findInCatalog` looked for a flattened field above the name itself, not above its candidate paths. The key of an alias had the same fault.

**Fix.** `FieldResolver` adds keys after the fields of all indices, by `MappedFields.hasPrecedingKey`.
Resolving the short name as a keyword would not do: a map `http` in one data stream would make the number `http.size` of another an unsupported column.
So a key never changes the type of a column. Where that is no string, the key's values are null, with a warning.

**Cost.** The coordinator cannot know whether a document has the key, so such a column has the warning and no pushdown in either case.

**Test.** `OtlpIT.keepsTheTypesAndShortNamesOfAttributesBesideMaps`.
