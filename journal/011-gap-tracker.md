# Gap tracker

A sorted array of ranges stays: it costs 0.02 ns per operation for bulks, 15 ns for single writes behind one gap, and 264 ns in the worst case.

A copy must know its checkpoint and its gaps with 20,000 operations in flight. `GapTrackerBenchmark` runs five
structures and verifies every checkpoint:

```
bin/maven -Dquick -DskipTests -pl benchmarks -am package
java -cp "benchmarks/target/classes:$(<benchmarks/target/classpath.txt)" org.openjdk.jmh.Main GapTracker
```

Nanoseconds per operation, mean of five iterations with JMH's 99.9% interval, on a busy shared AMD EPYC machine:

| Arrival, batch size | Range array | Range tree | Ring bitset | Chunked bitsets | Roaring |
|---|---|---|---|---|---|
| One gap, 1 | 15.1 ± 0.44 | 19.7 ± 21 | 5.7 ± 0.47 | 71.7 ± 49 | 21.8 ± 15 |
| One gap, 20 | 0.795 ± 0.073 | 1.48 ± 2.3 | 0.425 ± 0.088 | 53.2 ± 24 | 1.01 ± 0.1 |
| One gap, 1,000 | 0.016 ± 0.007 | 0.041 ± 0.071 | 0.16 ± 0.071 | 35.8 ± 39 | 0.034 ± 0.007 |
| Shuffled, 1 | 264 ± 170 | 526 ± 75 | 5.89 ± 0.99 | 76.6 ± 33 | 49.1 ± 9.3 |
| Shuffled, 20 | 6.06 ± 0.86 | 22.9 ± 34 | 0.663 ± 0.77 | 143 ± 86 | 7.36 ± 0.34 |
| Shuffled, 1,000 | 0.022 ± 0.006 | 0.136 ± 0.52 | 0.156 ± 0.058 | 46.5 ± 16 | 0.057 ± 0.027 |

The ring bitset wins for single operations, by 45 times when they are fully shuffled. It was not chosen:

- One TCP connection delivers in order, so real gaps come from a reconnect or from catch-up: the "one gap" rows. There
  the difference is 10 ns on a write that costs tens of microseconds.
- A copy that is catching up can hold slots more than a window above its checkpoint, and a promotion voids a whole
  window at once. A fixed ring holds neither.
- Reports, acknowledgments, kept slots and unsent slots are all ranges, so one class and one encoding serve them all.

The tree was expected to beat the array at 5,000 gaps, and was twice as slow: moving tens of kilobytes is cheaper than
following pointers.

The table covers the tracker alone. Building an acknowledgment and finding the replicated slots each take time
proportional to the number of gaps, once per pass of the event loop; that was not measured separately.
