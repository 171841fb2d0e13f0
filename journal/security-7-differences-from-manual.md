# security-7: Five small differences from the security manual

Found by the independent test of security. A rollover revealed whether a foreign index exists, `create_doc` read alias
filters, short passwords passed, an invalid `rollover_date` failed `_ilm/explain` for all indices, and a new key listed no
`unconfirmed_nodes`.

**Cause.** Authorization came after planning, passwords were counted in UTF-16 units with NULs, and the rest lacked a check.

**Fix.** The planner authorizes first. A filter needs `view_index_metadata`; the names stay visible, because shippers check
their alias. Passwords count code points other than NUL. Lifecycle dates are validated, and a stored invalid one is an error
of its index only. A new key is announced like a user.

**Test.** `SecuredClusterIT`; `LifecycleApiIT.refusesLifecycleInputThatItDoesNotUnderstand`.
