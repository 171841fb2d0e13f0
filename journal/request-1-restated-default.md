# request-1: PUT _mapping refused another spelling of a parameter

The independent test of requests found it: the documented migration copied nothing if a template had `"scaling_factor": 1000` or restated a default,
because OpenSearch returns `1000.0` and omits defaults. The merger compared JSON nodes. It now compares effective values, and keeps the stored spelling.
`MappingUpdatesTest.acceptsAnotherSpellingOfADefinition` shows it.
