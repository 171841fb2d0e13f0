# shipper-4: Bucket scripts refused `Math.round`

The independent test of clients saw a 400 for `Math.round(params.a * 100) / 100.0`, although the manual offers the functions of `Math`.

**Cause.** Scripts had only the functions of Lucene's expression compiler, which lacks `round`, `rint`, `signum`, `cbrt`, `hypot` and others.

**Fix.** The compiler also gets the methods of `Math` over doubles. `Math.round` returns an integer in Painless, so it counts as one in the check of integer divisions.

**Tests.** `PipelineTest.evaluatesTheFunctionsOfMath` and `UnusualInputTest.refusesADivisionOfIntegersInAScript`.
