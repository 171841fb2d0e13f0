# numeric-3: Bucket scripts refused `Math.PI` and `Math.E`

A test of a lead found it. Release 0.2.0 has the same code, and its manual offers only the functions of `Math`, so no promise was broken.

**Cause.** The prefix `Math.` is removed before compilation, so the constants became unknown variables, and got a 400.

**Fix.** They are replaced with their values first. `PipelineTest.evaluatesTheFunctionsOfMath` shows it.
