# queries-3: One mixed array failed searches and merges

The independent test of queries found it. With `[5, "user u7919000"]` among 70,000 strings at a numeric path, searches got 500 and `_forcemerge` failed.

**Cause.** A field may be hashed only if it has every scalar at its path. The text multi-field of a variant was hashed although the number went elsewhere, and its reader threw on the two scalars.
So did that of `a.b` if a source also had an object at the keyword `a`, which is ignored.

**Fix.** The writer had already stopped hashing the multi-fields of variants. It now also exempts a path with a prefix at which an object is not indexed.
Nodes and archives keep the segments of 0.4.0, which also hashed keywords beside a value past `ignore_above`. So the reader must choose: `ScalarSelector` takes the scalar that the postings and hashes of the document support.

**Cost.** Such paths keep their terms. The reader looks up the tokens only of documents with several scalars.
On a tie it reads their groups too: the first version, tried on files of 0.4.0, chose an ignored string that a neighbor had indexed. Two strings with the same postings
remain indistinguishable in such a segment if neighbors have all hashed tokens of both.

**Test.** `SeveralScalarsTest`.
