# control-3: Above the metadata limit, concurrent deletions got 400

Found by the independent check of the fix of controller-7. 18 of 24 concurrent deletions were refused, some after the index was gone.

**Cause.** The limit applied to every kind of entry but dynamic fields, and so to the queue of contended transactions.

**Fix.** It applies only to the kinds that clients define, and not to the change of an existing user or role.

**Test.** `MetadataSizeLimitTest`.
