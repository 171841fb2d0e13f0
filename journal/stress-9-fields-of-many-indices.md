# stress-9: The dynamic fields of many indices crashed the node

The independent test of stress found it, also with long names and with one `_count` over all indices. It has the cause, the fix and the test of
[indexing-5](indexing-5-fields-of-many-indices.md).
