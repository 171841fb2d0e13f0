# tenant-4: Long names in settings, mappings and queries crashed a node

The independent test of tenants found two cases. 40,000 settings below one name of 30,000 letters exhausted 1 GB, and a setting with
15,000 dots made `GET /_settings` a 500. An audit of the other routes found the same crash with the `properties` or `fields` of a mapping,
and with a search for a field name of a million dots.

**Cause.** Each leaf copied its prefix. Each dot took a level of recursion, which held a copy of the name.

**Fix.** Repeated prefixes are limited, but a stored mapping always opens. A setting with over 100 dots is rendered flat. A field lookup
iterates, and skips ancestors that are too deep for a definition. Walks over a source share one path buffer.

**Test.** `ExpensiveRequestsIT`, and `MappingTest.opensAndExtendsAStoredMappingWhosePathsExceedTheLimit`.
