# controller-4: Accepted lifecycle input deleted an index that the user meant to keep

Found by the independent test of the controllers and the catalog. `1M` meant one minute. A `min_age` inside the action, a
null `min_age` and `"delete": false` deleted at once. `index.lifecycle.skip` was ignored. The write index of an alias was
deleted. A plain `logs-*-*` index silently got the policy `logs`.

**Cause.** Units were lowercased, the body of the action was never read, and all `index.lifecycle.*` keys were stored. Only
`rollover_alias` protected a write index, and an explicit creation used the built-in template.

**Fix.** That input, and any unknown lifecycle setting, gets 400. A stored policy that no longer parses still rolls over if
it can, deletes nothing, and shows an error in `_ilm/explain`. `skip` takes effect, because stored ones must. An index is
kept while it has `is_write_index`, or is the write index of the alias whose rollover created it.

**Rejected.** Protecting the only index of any alias would keep the last daily index of a read alias for ever. Refusing `M`
inside `IndexSettings` would keep stored metadata from loading, so stored index settings still read it as minutes.

**Remains.** A plain index that already has the policy `logs` cannot be told from one that was given it on purpose.

**Test.** `LifecycleApiIT.refusesLifecycleInputThatItDoesNotUnderstand`, `keepsSkippedIndicesAndWriteIndices` and
`givesBuiltInPolicyOnlyToDataStreams`; `LifecyclePolicyTest`.
