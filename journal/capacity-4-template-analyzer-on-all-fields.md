# capacity-4: Past the field limit, a query on all fields ignores a template's analyzer and date format

The independent test of capacity saw it: under the `whitespace` analyzer, `q=abc` matches `Abc`. A query that names the path is right.

**Cause.** A query on all fields searches common fields, which do not tell the template of a value's path.

**Open.** No fix was tried. A common field per analyzer, like that of [capacity-1](capacity-1-normalizer-on-all-fields.md) for normalizers, is the likely one.

**Test.** `KeyedFieldsTest.allFieldsReadTheOperandByTheTemplateOfAnUntypedPath`, as an expected failure.
