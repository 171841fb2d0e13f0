# tenant-8: Three unlisted bounds refused ordinary requests

Found by the independent test of security.

| How it showed | Cause | Fix |
|---|---|---|
| A new field for 91 indices with 900 fields got 400. | The transaction had the mapping once per index, and may have 4 MB. | From feature level 2 on, a repeated mapping is omitted and counts 1/32. Several transactions would not be atomic. |
| With 50,000 aliases, no index could be created. | The limit also applied to the condition that an entry is absent. | It applies only to an addition. |
| A delete by id failed in a data stream with a long name. | The name of its backing index exceeded 255 bytes. | The limit applies to the name of the stream. |

**Tests.** `CatalogApiIT.updatesALargeMappingOfManyIndices` and `deletesADocumentOfADataStreamWithALongName`;
`MetadataSizeLimitTest.limitsOnlyTheAdditionOfEntriesByTheirCount`.
