# access-13: One tenant's key made the listing of keys fail

Found by the independent test of access. With 998 nested arrays in the `metadata` of one key, `GET /_security/api_key` got 500. A mapping's `_meta` did the same to `GET /_mapping?pretty`.

**Cause.** Requests and responses had the same limit of 1,000 levels, and a response adds levels.

**Fix.** Output may be 100 levels deeper than input, and `Json.OUTPUT_MAPPER` reads it again for `pretty`, `filter_path` and stored entries. That also lists the keys that 0.4.0 stored.
New `metadata` has at most 100 levels, because the parser of the administrator's client has limits too.

**Tests.** `TenantKeysIT.limitsTheDepthOfMetadata` and `handlesTheKeysThatRelease4Stored`; `TenantIndicesIT.listsADeeplyNestedMapping`.
