# Timing the live tail and the requests of dashboards

`scripts/measure-requests` runs 23 kinds of request on 10,000 and on 3M reference logs. Three nodes and the script shared two cores; each figure is the CPU of one run.

| Request | 10,000 logs, ms | 3M logs, ms | Verdict |
|---|---|---|---|
| A tail's poll; a page of 1,000 lines | 2.1; 14 | 2.3; 14 | Independent of the size |
| `categorize_text` of a 1% sample | 9.6, then 4.7 | 1,976, then 572 | It assembled and parsed each source. It now reads the one column, as ES\|QL does. |
| `categorize_text` of the errors | 9.9, then 8.9 | 2,120, then 1,082 | The same change |
| `terms` below `sampler`; below `random_sampler`; alone | 4.7; 1.8; 2.4 | 117; 21; 2.6 | Unchanged. Both samplers visit every match, so they help only an aggregation that costs more per document. |

In a separate run, a bulk of 5,000 logs took 30 ms without a pipeline, and 60 to 130 ms with one processor or two. With `user_agent` and 5,000 distinct headers it took 5.5 s, because each cache miss tries about a thousand regular
expressions. A prefilter on their literals would avoid most, and was not built.
