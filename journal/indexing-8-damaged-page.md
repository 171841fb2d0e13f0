# indexing-8: A damaged search page was served without a time limit

The independent test of indexing found it. Cached matches read no page, and an open view never repeated its verification.
Cache entries now expire with the verification, and every guarded read checks its age. A repeated query is thus computed again each minute.
Damage within 60 s of a verification is still served; a checksum per read was not tried. `PhraseCacheTest.dropsCachedMatchesWhenTheVerificationExpires` shows the cache.
