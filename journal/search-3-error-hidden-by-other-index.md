# search-3: One index hid the range error of another

The independent test of search found it. An ISO bound silently omitted an index whose dynamic date had the format with slashes.

`FieldErrors` dropped any type error that another index did not have. That is right only for equality with a value that the type cannot hold. Range errors, and dates in
another index's format, now stay errors. A dynamic date also reads every detection format, so the reported query returns both documents.

`MixedTypePropertyTest.severalIndicesGiveTheUnionOrAnError` shows it.
