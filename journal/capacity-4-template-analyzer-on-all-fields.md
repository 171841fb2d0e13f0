# capacity-4: Past the field limit, a query on all fields ignored a template's analyzer and date format

The independent test of capacity saw it: under the `whitespace` analyzer, `q=abc` matches `Abc`. A query that names the path is right.

**Cause.** A query on all fields searches common fields, which do not tell the template of a value's path.

**Fix.** Each pair of `analyzer` and `search_analyzer` has its own common field. A date also goes to a common field for its format and locale, which a
query finds through the index's templates. A multi-field of its parent's kind, such as a second analyzer, was skipped and is now indexed too.

**Rejected.** Indexing a date only under its format: a query could not find that field once the template is replaced. So a date still matches in the default format.

**Cost.** A query on all fields looks up 35 more prefixes in each segment with untyped values. A date of such a template takes one more term.

**Tests.** `KeyedFieldsTest.allFieldsReadTheOperandByTheTemplateOfAnUntypedPath`, of whose 15 cases 11 failed before, and
`HitRendererTest.highlightsAnUntypedPathByItsOwnAnalyzerInAQueryOnAllFields`.
