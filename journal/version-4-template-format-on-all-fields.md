# version-4: Past the field limit, a date in a template's format matched 1970 on all fields

The independent test of mapping versions found it, as a regression from [durability-6](durability-6-all-fields-past-the-limit.md): the common field parsed `"20270108"` again, as epoch milliseconds.
It now gets the value as its path encodes it. A query on that field knows no template, so a value with another format or rounding is also a keyword.
`KeyedFieldsTest.allFieldsApplyTheTemplateOfAnUntypedPath` shows it.
