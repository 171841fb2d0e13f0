# audit-1: `<nil>` matched and deleted every document on a list of fields

The independent audit of the fixes found that [variant-1](variant-1-word-in-angle-brackets.md) covered only `*`. With `fields`, or a list in `index.query.default_field` as Filebeat sets, the word was still a range, as in 0.2.0.
OpenSearch reads a comparison only for a named field or a `default_field`, and now so does seqstore.

Cost: `>500` with `"fields": ["status"]` is no longer a range; write `status:>500`. `KeyedFieldsTest.readsAWordInAngleBracketsAsText` shows it.
