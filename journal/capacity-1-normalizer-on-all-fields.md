# capacity-1: Past the field limit, queries on all fields ignored a template's normalizer and null_value

The independent test of capacity found it: `q=web` matched the lowercased keyword `Web-1`, and `q=nil` missed a null. Such a keyword was indexed as text, and since
[version-4](version-4-template-format-on-all-fields.md) even above its `ignore_above`. Lowercased keywords now have their own common field, and `null_value` applies.
`KeyedFieldsTest.allFieldsApplyTheTemplateOfAnUntypedPath` shows it.
