# shippers-7: `kv` removed letters, and `split` misread its separator

**Found by** the independent test of shippers and pipelines. `trim_value: \s` turned ` success` into ` succe`, and `\h+` split at hexadecimal digits.

**Cause.** The trim options were read as lists of characters, and separators in Oniguruma's syntax, without empty matches.

**Fix.** Both use `java.util.regex`, as in Elasticsearch. `JavaRegex` counts the reads of the text, and the limit of 1 s of CPU time now covers a whole value, not each pair.
Java can backtrack without reading, as in `(|)(|)(|)...`, which scripts could already use to escape their limit. So an empty lookahead follows each choice; it asks for the text's length.
Translating the syntax for Joni was rejected, because every class and flag would need its own rule.
A trim option that is no valid class, such as `[]`, stays a list, because 0.4.0 stored it.

second-1 to second-3 later moved the separators back to Joni, with a translation.

**Cost.** Backtracking uses the thread's stack, so a separator such as `(a|b)+` fails on a match of some thousand characters. An unbalanced `[` in a comment of the flag `x` hides the later choices from the count.

**Test.** `JavaRegexTest` compares 100,000 random expressions with `Pattern.split`; `ProcessorsTest`; `PipelineDifferentialIT`.
