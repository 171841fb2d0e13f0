# estimates-2: A line with an object as its timestamp matched no time range

**Found by** an independent test of the fixes, with `{"@timestamp": {"$date": ...}}`. Without a mapping, the line was not even in `_ignored`.

**Cause.** [open-12](open-12-timestamps-without-a-single-reading.md) estimated only scalars, and only at a path with a type. So an unreadable scalar past the field limit had no time either.

**Fix.** An object at `@timestamp` gets the time of the write and the mark, once per document. Its members are indexed as before. The columns below it are not converted as a whole, because each row needs its own time.
Past the field limit, the estimate goes to the untyped date. An index that maps `@timestamp` as an object is unchanged.

**Left as it is.** `null`, `[]` and a dotted key such as `@timestamp.nanos` are no timestamp, like an absent member. The last can stand beside a readable one.

**Cost.** One test of a flag per object, and one store per document. It was not measured.

**Test.** `TimestampFieldTest.givesAValueOfAnyTypeTheTimeOfItsWrite`: twelve values, as rows and columns, mapped, dynamic and past the limit.
