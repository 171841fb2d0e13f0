# contradictions-5-to-7: Three statements of the API manual

Found by the independent list of promises. Each was a mistake in the description, and the system is unchanged.

| Statement | The system |
|---|---|
| `index.write.wait_for_active_shards` gets a 400 | Only a value other than 1, Elasticsearch's default, which changes nothing. |
| A field past the field limit is reported in `_ignored` | It is searchable, which is the stronger statement. The sentence described release 0.1.0. |
| Any valid JSON object is stored | Within the limits of the same page, which refuse the item with 400. A member with a reserved name is stored and reported in `_ignored`; the manual now lists those names. |

**Test.** `CatalogApiIT.storesReservedNamesAndFieldsPastTheLimit`.
