# indexing-6: A field name occupied the indexing threads

The independent test of indexing found it. Template wildcards were translated to `java.util.regex`, which backtracks polynomially, for each of 500 prefixes of a name.

Wildcards now use `Wildcards.matches`, which does not backtrack and matches line breaks. Prefixes stop at the depth limit. For `match_pattern: regex`, RE2/J was rejected because stored
mappings may use lookarounds; `BoundedRegex` counts the characters read, so all copies agree. `DynamicRulesTest` shows it.
