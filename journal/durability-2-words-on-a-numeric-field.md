# durability-2: A match of several numbers omitted them once the field had a string

The independent test of durability found it; 0.2.0 has it too. `must_not` of a `match` for `404 500` got 400 on a `long`. With one `"n/a"` in any searched index, it deleted the documents that it named.

**Cause.** The text variant accepted the operand, which excused the error of the `long`, and that type then matched nothing.

**Fix.** A type that cannot read the whole operand matches its words, under the same operator. The error still counts if nothing accepts the operand, and a lenient query is unchanged, as in Elasticsearch.
See [selection-5](selection-5-separators-between-numbers.md) for the separators.
Rejected: keeping the 400, which would refuse a search for the stored string `retry 3`.

**Cost.** A `match` for `5 ms` also finds the number 5, as it finds the string `"5"`. `KeyedFieldsTest.matchesEachWordThatFitsTheType` shows it.
