# field-6: Matches changed although no live document had

The independent test of fields found two cases.

| Case | Cause | Test |
|---|---|---|
| A deleted number made the strings of an untyped path compare as numbers, until a merge or restore | The kinds of a path came from the term dictionary. They now need a live document, which costs a scan of the deleted values before it. | `KeyedFieldsTest.disregardsTheKindsOfDeletedValues` |
| A dynamic date lost its other query formats when its path became an explicit object | The object counted as the definition of the field. | `MappingChangeTest.keepsTheDateFormatsOfAScalarAtAnExplicitObject` |
