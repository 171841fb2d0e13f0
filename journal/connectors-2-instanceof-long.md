# connectors-2: `instanceof Long` was false after a conversion to `long`

**Found by** the independent test of clients and connectors. A processor that scaled a duration ran only from 2^31 on. Release 0.4.0 has it too.

**Cause.** A script holds every integer with 64 bits, and `instanceof` decided by magnitude.

**Fix.** `convert`, grok, a cast, a `long` variable and `Long.parseLong` give a `DeclaredLongNode`. Fields, assignments to them, arithmetic and `instanceof` keep it; everything else sees the plain value, so no other result changes.

**Rejected.** Two integer types in every operator and method, which could change the results of stored pipelines in many more ways.

**Cost.** `instanceof Integer` is now false for such a value, as in Painless.

**What remains.** A `def` variable, a method, a conditional and a literal such as `1L` still leave the decision to the magnitude. The expected failure `painless` has the first.

**Test.** Four rows of `ProcessorsTest` failed without the fix.
