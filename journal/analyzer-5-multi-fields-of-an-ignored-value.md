# analyzer-5: Past the field limit, a keyword above `ignore_above` was omitted from its multi-fields

The independent test of analyzers found it: a `match` on the `.text` multi-field missed a long string. Release 0.2.0 has it too.

**Cause.** A refused value went only to the multi-fields of the path's type, which an untyped path lacks.

**Fix.** It goes to the multi-fields and `copy_to` targets of the path's template for strings, and so to queries on all fields. Those values now take index space.

**Test.** `KeyedFieldsTest.indexesTheMultiFieldsAndCopiesOfAnIgnoredUntypedValue`.
