# hidden-key: a map's key was null in ES|QL if a number had its name (partly fixed)

**Found by** the author of [reports-7](reports-7-esql-omits-short-name-of-map-key.md), which left it with a warning.

**Cause.** A key is a keyword, and must not change the type of its column.

**Fix.** The shard converts the key's values to that type, as it does for a field past the limit. Only a value that does not fit is null, and causes the warning, which every such column had before.

**Cost.** A shard that has the key parses each value. That was not measured.

**What remains.** `_field_caps` shows the type of the other field for a short name that a key takes. It reads no segments, which alone record the keys.

**Test.** `EsqlApiIT#convertsAFlattenedKeyToTheTypeOfItsColumn`. Its first case was an expected failure.
