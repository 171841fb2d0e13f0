# Searches of tokens with templates

Templates save 17 and 8 bytes per document, and their searches remain slower than those of release 0.3.0: in the mean 1.45 times on the reference corpus and 1.1 times on container logs. That misses the goal of no loss.

## Method

A million documents, with only `message` indexed: one segment in 0.3.0, and five of 200,000 here. 1,000 tokens and 1,000 phrases of two or three tokens were drawn from the messages, so common tokens dominate. Half visited all matches, and half found
the top 10. They ran through Lucene's searcher after 1,800 others, with the segment cache. All builds gave the same counts and top scores. The builds ran at the same time, at a load average of about 40.

| Reference corpus, ms of CPU | 0.3.0 | Without templates | Templates as ported | Now |
|---|---|---|---|---|
| Bytes per document | 42.5 | 41.3 | 24.2 | 24.2 |
| Token in over 5%: all; top | 0.80; 0.32 | 0.89; 0.51 | 2.44; 0.63 | 1.98; 0.79 |
| Token in 0.01 to 5% | 0.25; 0.27 | 0.28; 0.60 | 0.80; 1.00 | 0.68; 1.02 |
| Rarer token | 0.04; 0.05 | 0.07; 0.09 | 0.07; 0.09 | 0.07; 0.10 |
| Phrase | 1.09; 1.08 | 1.22; 1.22 | 0.97; 1.06 | 1.02; 1.10 |
| Mean; that of 0.3.0 in the same run | | 0.87; 0.73 | 1.06; 0.73 | 1.04; 0.72 |
| Container logs: bytes | 24.9 | 27.8 | 19.7 | 19.7 |
| Container logs: mean; that of 0.3.0 | | 0.93; 0.93 | 1.26; 0.93 | 1.15; 1.06 |

On 200,000 sentences, which get no templates, two runs of the same segment had means of 0.27 and 0.37 ms, against 0.26. Differences below a third therefore mean little.

## Changes

A search for all matches scanned the column for as long as the group index takes, and then read the index: twice the cost. It now scans an eighth of that, and never reads an index that costs more than the whole column.
Blocks of the index and groups of the column are copied to the heap before they are decoded. These changes were timed together.

Loading a column block ahead of scattered reads gained nothing.

## What remains

Decoding the group index is a fifth of the time, at about twice the cost of packed postings per match. Another fifth is reading the template of each match, for its frequency and norm. A quarter of the time fills the segment cache for repeated terms
and phrases, which later searches get back. Two designs are untried: scoring per template from the group index, without the column, and a bit set for tokens in over a tenth of the documents.
