# Templates for a column of messages

Messages take 14.5 bytes on the reference corpus and 6.1 on container logs, where zstd pages take 39 and 21. Encoding and one verifying decode cost 1.6 and 0.6 µs.

## Problem

A sealed batch keeps numbers and ordinals bit-packed, so that searches can read them. Text is then the largest column, and with zstd pages the sources alone
would exceed the disk target of container logs.

## Options

| Option | Verdict |
|---|---|
| zstd 1 on pages of 512 values | Kept for text without templates. |
| Replace digits by a mask, hash the masked message once, and bit-pack the digits that vary | Not built. Every combination of number lengths, and every hexadecimal id, is a new template. |
| One flat template per message, with fixed-width variables | Not built. It needs one lookup per message instead of one per variable, but two words that vary independently, such as a user and a path, multiply the templates. |
| The template graph and rANS of [500](500-source-codec.md), for one column | Chosen. It was already measured on eleven kinds of input. Its cost there came from coding every field that way; here only text is. |

## Measurements

One thread on an idle machine, the best of at least 12 repetitions, with pages of 512 values and one dictionary per 32,768. Bytes include the dictionary.

| Values | Raw | zstd pages | Templates | Of that the dictionary | Encode, µs | Decode, µs | Reading a dictionary, µs |
|---|---|---|---|---|---|---|---|
| Reference messages | 138 | 38.9 | 14.5 | 1.1 | 1.27 | 0.31 | 717 |
| Container messages | 110 | 21.1 | 6.1 | 0.9 | 0.43 | 0.13 | 300–540 |
| Loghub's 16,000 lines | 149 | 16.5 | 8.2 | 1.9 | 0.80 | 0.20 | 344 |
| Maven logs | 70 | 10.4 | 5.7 | 4.1 | 0.27 | 0.05 | 90 |
| dpkg and apt logs | 65 | 8.8 | Refused | | 0.12 | | |

| Values per dictionary | 8,192 | 32,768 | 100,000 |
|---|---|---|---|
| Reference; container messages, bytes | 16.1; 7.4 | 14.5; 6.1 | 13.7; 5.6 |
| Reading a reference dictionary, µs; its heap, KB | 463; 149 | 717; 259 | 1,927; 499 |

The profile is flat: decoding symbols, edge lookups and counting distinct values take about a tenth each.
