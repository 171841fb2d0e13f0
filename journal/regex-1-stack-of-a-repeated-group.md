# regex-1: A script's regular expression overflowed the stack earlier than in 0.4.0

**Found by** an independent test of pipelines, with `(?:.*\n)*`. On a new node, 0.4.0 matched 3,000 short lines and failed at 4,000; this release failed at 2,000.

**Cause.** `JavaRegex` puts a probe after each choice, to enforce the time limit. Each probe takes a frame per repetition.

**Fix.** The threads that run and simulate pipelines have a stack of 4 MiB instead of 1. The pattern now matches 12,000 lines and fails at 16,000. Omitting probes would need proof that each path reads a character, and would not help other patterns.

**Cost.** Up to 3 MiB more of native memory for each such thread that has run a deep match.

**Test.** `IngestPipelineIT.matchesARepeatedGroupOfAScriptAgainstManyLines`, seen to fail first.
