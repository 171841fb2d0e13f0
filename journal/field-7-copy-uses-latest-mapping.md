# field-7: A copy did not find values that its latest mapping excludes

The independent test of fields found it: after `"dynamic": false`, an index still finds its earlier variants and paths past the limit, and a copy by the migration script did not.
The copy also gave earlier documents the later multi-fields and constants.

**Cause.** The script wrote every document under the latest mapping.

**Wrong guess.** It was first held to be unfixable, because a hit does not tell its mapping version. That was a property of the API, not of the data.

**Fix.** `list_dynamic_fields` also returns the earlier mapping versions, and a `mapping_version` query selects their documents. The script applies one version at a time, and stops before
the next if a write fails, so that a repeated run still finds that mapping.

**Cost.** A column in the search index for documents after the first version, and one scroll per version. Elasticsearch and OpenSearch keep no earlier mappings, and a copied data stream takes that of its template.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheMappingOfEachDocument`.
