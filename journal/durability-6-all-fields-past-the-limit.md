# durability-6: Past the field limit, a date on all fields matched its whole year

The independent test of durability found it, with `_delete_by_query?q=2026-01-05`; `q=web-3*` matched nothing. Release 0.2.0 has it too.

**Cause.** Queries on all fields read untyped values through one text field, so dates and numbers were tokens, and strings had no keyword.

**Fix.** There is one common field for each kind. See also [version-4](version-4-template-format-on-all-fields.md).
Rejected: reading each path, as a range does, because a search for a number would then get 429 on an index with millions of paths.

**Cost.** One more term for each untyped keyword. `MixedTypePropertyTest.allFieldsMatchAlikePastTheLimit` shows it.
