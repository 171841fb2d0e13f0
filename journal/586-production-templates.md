# Data stream retention, passthrough objects and built-in components

**Retention** is two internal settings of the stream's write index, which the rollover's switch moves to the successor. A member of the stream's
metadata entry would have needed a new snapshot format, and a copy on each backing index could diverge. An update rewrites the stream's entry, so it
conflicts with a concurrent rollover or deletion. The lifecycle service sees an ordinary policy. As in Elasticsearch an ILM policy takes precedence; unlike
there, an update that could have no effect is refused, because every default `logs-*-*` stream has a policy.

**Passthrough names** are resolved at search time, by priority, so they cost nothing in the index. Each candidate path is checked for undecided values,
so a missing quorum gives a 503 and no empty result. A dotted name used to offer each of its prefixes to the dynamic templates as an object.
With OpenTelemetry's template, that would have made `attributes.http` a flattened field and `http.status` a keyword; it no longer happens without subobjects.

**Built-in components** are constants, not stored entries, so no bootstrap or upgrade step writes them. All 42 component templates of ECS's
repository, with its composable and legacy templates, load as they are.

One node with 3 processors on a busy shared machine, one run each:

| Request | Small | Large |
|---|---|---|
| Bulk and refresh of 1,000 and 200,000 documents: `logs@mappings`, `ecs@mappings` | 247 ms | 2.4 s |
| The same with `logs@settings`, whose pipeline parses each document | 162 ms | 4.3 s |
| The same documents below a passthrough object | 71 ms | 2.3 s |
| `PUT _lifecycle` on 1 and 100 streams | 19 ms | 40 ms |

## The port to release 0.4.0

The figures above are from the original commit.

- All three need feature level 3. Below it the built-in components are invisible, because a node of 0.3.0 could not compose a template that names one.
- An update of the retention no longer rewrites the stream's entry: catalog transactions are serializable since 0.3.0, and a rewrite would drop what a restore recorded of the write index.
- A template's `lifecycle` had discarded its `null` settings, which reset those of a component.
- The retention becomes a policy before any decision, so deletion waits for confirmed clocks and spares the write index. `LifecycleClockIT` now has such a stream.
- Its check ([597](597-check-of-pipelines-and-backup.md)) found that `6M` was read as six minutes. Release 0.3.0 refuses that unit in every duration, which replaces the original fix.
- Since 0.3.0 a dynamic path can have both scalars and members, of which `_mapping` shows the members. Among flat names it shows both, and a mapping update can restate them.
- Without subobjects, `a.b` and the member `b` of an object `a` were two definitions of one path, and the later one applied unchecked. That is now a 400.
- A query on all fields skipped the fields without values, so that ECS fits the clause limit. That made `zero_terms_query` and errors depend on the shard. Their queries are now built and then discarded (`WideMappingTest`, in place of `WideMappingIT`).
- The slice's changes to the upgrade of dynamic fields and to untyped parents are not ported: release 0.3.0 has its own fixes.
