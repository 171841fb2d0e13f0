# Postings per template

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A text field indexes the terms that many values share, at the same positions, once per template. That saves 19.0 bytes per document on the reference corpus and 14.2 on container logs.
Phrases and top scores get faster, and filters on a token slower by up to 0.6 ms per million documents. The method is in entry 520.

## Problem

`message` had 24 bytes of postings per document on the reference corpus. On container logs, about 20 text fields that describe a pod had the same postings for each of their tokens.

## Options

| Design | Why |
|---|---|
| No positions, and phrases verified in the sources | Not built. Reading a message takes 0.4 µs, so a phrase with 20,000 candidates would take 8 ms or more instead of 0.9, and scoring needs all of them. Positions are also the smaller part of the postings. |
| A token with a digit is a variable | Built as the first level. Alone it leaves about 10 variables per reference line: about 35 bytes for `message`, judging by the unmerged segments. |
| Variables are the rare tokens | Built as the second level. Alone it fails on container logs, where timestamps and small numbers are common but independent, so that hardly two lines agree. |
| Choosing constant slots per template by their cardinality | Not built: it needs the tokens of every document in memory during a merge. |
| Both levels, chosen per value: chosen | A value takes the most specific template that 8 values share, or none. |

A template is identified by the sum of the hashes of its terms and positions. Sums can be accumulated in any order, so a merge computes them from the postings, term by term, without
reconstructing documents. It only ever adds constants, so it never expands a template into postings. A batch of 50,000 reference documents has too few repeats
(77.3 bytes in all), and the merge finds the rest (65.1). The reference corpus repeats 16,000 lines, which favors this; `seqstore bench` does not, and its `message` keeps 38 bytes.

A hash collision would give a document another's terms. The seed is random, and the writer checks each term's occurrence count against the sizes of its templates.

Without templates, the column of templates is the column of norms, and every reader takes its old path. On 300,000 distinct sentences from manuals and source comments, the size is 45.3 bytes for 45.4.

## Search CPU, ms per million reference documents

| Search | Before | First version | Chosen | With groups of 64 |
|---|---|---|---|---|
| Top scores of a token in 2% | 0.03 | 1.3 | 0.05 | 0.06 |
| Top scores of a token in 50% | 0.36 | 35 | 0.16 | 0.26 |
| Top scores of three tokens | 1.1 | 6.7 | 2.2 | 4.7 |
| Newest hits of a token | 0.04 | 0.08 | 0.04 | 0.06 |
| Histogram of a token in 3.5% | 0.28 | 2.9 | 0.89 | 3.3 |
| Count of a token and a level | 0.18 | 1.7 | 0.77 | 1.7 |
| Top scores of a phrase | 0.28 | 1.5 | 0.43 | 1.1 |
| Count of a phrase | 0.89 | 1.1 | 0.36 | 1.6 |
| Count of a phrase with a number | 0.94 | 0.22 | 0.08 | 0.33 |
| Count of a phrase with slop | 1.4 | 11 | 3.5 | 7.3 |
| Count of a prefix | 0.13 | 3.1 | 0.64 | 2.1 |

The first version is a median after a shorter warm-up, which about doubles it. On container logs, a token on all fields takes 1.7 to 3.8 ms for 0.8.

## What failed

- **Score bounds through Lucene's impacts.** One bound covers all templates, so a common token scored every document: 35 ms. `TemplateTermScorer` computes a score per template and drops
  those that cannot compete.
- **Templates in order of appearance** scattered a word over the index. Those with the same words are now adjacent. This was timed together with the scorer.
- **Groups of 64 for templates** save 0.8 bytes on either corpus, but a set of templates cannot be compared a word at a time: the last column above. Groups are used only for fields with runs or few templates.
- **Hashing each input by itself in a merge,** to keep its sums in the cache, gained nothing: the misses came from short postings. Batching the additions took that step from 21% to 13% of a merge.
- **The merge is slower,** because it decodes terms and postings twice (entry 523). It needs about 32 bytes of heap per document, so merges are now also limited by their documents.
