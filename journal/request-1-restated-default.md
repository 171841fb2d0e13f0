# request-1: PUT _mapping refused another spelling of a parameter

The independent test of requests found it: the documented migration copied nothing if a template had `"scaling_factor": 1000` or restated a default,
because OpenSearch returns `1000.0` and omits defaults. The merger compared JSON nodes. It now compares effective values, and keeps the stored spelling.
Copying 20 more definitions from OpenSearch 3.5 showed four further spellings: of `analyzer`, `locale`, `index_prefixes` and the format of `date_nanos`.
`MappingUpdatesTest.acceptsAnotherSpellingOfADefinition` shows it.
