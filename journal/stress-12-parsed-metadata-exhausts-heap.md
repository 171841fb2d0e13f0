# stress-12: Templates, or one mapping, crashed a node

Found by the independent stress test. A few hundred templates of 50 KB, or 6,000 names of 99 components, exhausted 256 MB.

**Cause.** Matching a name parsed and kept the tree of every template. The objects that dotted names expand to were charged
to no budget.

**Fix.** Matching reads only a header of each template. Template trees and parsed mappings are cached softly, and their text
is bounded as in controller-7. A request is charged 1 KB per implicit object. Alias actions stop once they exceed the size of
a transaction.

**Test.** `MetadataMemoryIT.refusesTemplatesPastTheLimitAndAllowsTheirDeletion` and `refusesRequestsThatExpandPastTheHeap`.
