# access-15: `_has_privileges` contradicted the real access to a backing index

Found by the independent test of access. It answered false for a role that covers the data stream, and true for one that names `.ds-*` and grants nothing. Aliases had the same fault.

**Cause.** It matched the given name against the role, while requests first map a name to indices and data streams.

**Fix.** Both use `IndexResources.listResources`. A pattern for backing indices is allowed if the role covers every stream that it can match.

**Test.** `TenantIndicesIT.reportsThePrivilegeThatARequestNeeds`.
