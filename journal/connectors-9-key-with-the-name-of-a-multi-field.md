# connectors-9: the key `message.keyword` broke ES|QL conditions on `message` (partly fixed)

**Found by** the independent test of connectors. `WHERE message == "stopped"` got 400 with a dynamic mapping, and omitted the row with an explicit one.

**Cause.** ES|QL queries a text through its keyword multi-field, and takes that name in `_ignored` for a value past `ignore_above`. The key either got a field of the same name, or was ignored under it.

**Fix.** If the key has a field, the plan and the readers use the source. A shard refuses a plan that missed such a field only from feature level 4, because a coordinator of 0.4.0 would repeat it and end with 503.
A refused key is reported under the text's path, as `{"message": {"keyword": ...}}` is.

**Rejected.** Checking each match against its source would slow every count of a text. So would reading the source in every index at its field limit.

**Cost.** Conditions on such a text read the source.

**What remains.** Segments of 0.4.0 keep their `_ignored`, so their rows with a refused key are still misjudged. A key past the field limit still causes the 400.

**Tests.** `EsqlApiIT.ignoresAKeyWithTheNameOfAMultiField`. `KnownStoredDataBugsIT` and `KnownSearchBugsIT` each have an expected failure.
