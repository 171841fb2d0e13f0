# indexing-10: A write during the upgrade from 0.1.0 changed a type

The independent test of indexing found it. A new `price: 2` in shard 0 made the floats of shard 1 integers, because collecting the recorded fields also parsed later writes.
The first registration after the migration now adds a mapping version (tools-6), so the collection skips them. The fix comes from the unreleased columnar work. `FieldScannerTest` and `ControllerMigrationTest` show it.
