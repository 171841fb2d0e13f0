# An interpreter for a part of Painless

Of the pipelines of Rally's `elastic/logs` track, 2 could be stored. Now all 14 in the inspected revision can, and 9 were simulated on sample lines. Most
need a `script`, or a condition with method calls.

| Option | Result |
|---|---|
| Refuse scripts | Each integration's pipeline must be rewritten by hand. |
| Embed a JVM language | Its syntax differs from Painless, and it reaches every class unless a sandbox holds. |
| Interpret a syntax tree, with a fixed table of methods | Chosen. A script can call only what the table names, and its time and allocations are counted. It replaces the parser of conditions. |

Unknown syntax, classes and methods are refused when the pipeline is stored, not when a document arrives. Types are not checked, and all arithmetic has 64 bits,
so a script that depends on the overflow of an `int` gives another result. The interpreter's speed was not measured.

No GeoIP database is included: MaxMind's licence forbids it, and a node makes no request that its operator did not configure.
