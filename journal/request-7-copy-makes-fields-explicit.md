# request-7: A copy of an index did not find some of its values

The independent test of requests found it, with the documented migration script between two seqstore clusters. `_mapping` does not tell dynamic fields from explicit ones,
so all were explicit in the copy, which then ignored variants and the scalars of a path with members.

The script now asks for `list_dynamic_fields`, and `PUT _mapping` stores the listed fields as dynamic ones. It also copies the field limit.
Rejected: omitting those fields from the copied mapping, because the first copied value would decide another type; and a mark in every `_mapping`, which changes what other clients read.

Cost: one parameter that Elasticsearch lacks. A source before 0.3.0 lacks it too, and is copied as explicit.
`FieldTypesIT.keepsDynamicFieldsDynamicInACopy` shows it.
