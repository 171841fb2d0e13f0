# numeric-1: Past the field limit, integers beyond 64 bits were compared as text

A test of a lead found it: a range above 400 omitted 2^70, a range from 1 to 2 matched it, and `terms` missed a negative value.

**Cause.** Such an integer is indexed as a string, and strings compare as numbers only beside a numeric variant. A typed path gets `long` from that same value. An untyped path has only the kinds of its terms.

**Fix.** A number that its kind cannot hold adds a term of that kind without a value.
Rejected: comparing all strings as numbers if the bounds are numbers, which would change ranges on real strings.

**Cost.** One term per path. The other strings of such a path are queried as they are beside any number.

**Test.** `KeyedFieldsTest.comparesIntegersBeyond64BitsAsNumbers`.
