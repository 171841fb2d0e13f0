# search-19: A restated field with a flattened variant became explicit

Found by `RandomMappingChangeTest` with new seeds. A `long` had a `flattened` variant from a later dynamic template. After `_mapping` was sent back
unchanged, the paths below it were no longer indexed.

**Cause.** The update took that variant for the type of the path, and a restated container does not stay dynamic.

**Fix.** Only the first variant counts, as in the catalog.

**Test.** `MappingUpdatesTest.keepsARestatedFieldWithAFlattenedVariantDynamic`.
