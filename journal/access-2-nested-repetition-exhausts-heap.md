# access-2: A pattern of 27 characters crashed a node

The independent test of access control found it, with `a{1000}\Q\E{1000}\Q\E{1000}` in `categorize_text` and in an analyzer.

**Cause.** RE2/J unrolls counted repetitions without a limit. The guard before compiling looked for repetitions after `)` in the text, and an empty quotation nests them too.

**Fix.** `ProgramSizeEstimator` measures the tree of RE2/J's own parser, and a pattern above 50,000 instructions is not compiled. That is 50 times the limit on the compiled program,
so stored patterns still open. The old rule stays, because release 0.4.0 must open each mapping. It costs a second parse of a pattern, and reflection on a pinned library.

**Rejected.** Multiplying all counts refuses stored patterns. A parser of our own must agree on classes such as `[A-[:alpha:]`, or it hides a repetition again.

**Test.** The rows with `\Q\E` in `CustomAnalyzerTest`, and `acceptsAPatternWithASmallProgram`.
