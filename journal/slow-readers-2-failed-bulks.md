# slow-readers-2: slow readers of failed bulks got valid writes refused

**Found by** the review of [the first fix](slow-readers.md).

**Symptom.** Eighteen clients sent bulks of 30,000 invalid items to a node with 256 MB, read each response for 2 s and connected again. Another client's valid bulks to that index got 429: 229 of 234 on 0.4.0.
An index name of 8,000 characters made a response of 815 MB from a request of 1.6 MB.

**Cause.** A failure costs its sender 16 bytes, and the node 190 of response. Only the response of a sliced bulk was held compressed, so the others did not fit the memory of unsent responses, and kept
the whole reservation of their request for the grace period. Each failure was also rendered through a JSON tree, which prolonged that reservation.

**Fix.** A response with failures and over 512 KiB is held compressed, and a repeated failure is rendered once. A parameter of the URL that each item's error would quote is limited to 1,024 characters, which no valid value exceeds.

| Build | Refused valid bulks, in one run of 25 s on a busy machine |
|---|---|
| Before | 206 of 217 |
| Compressed | 84 of 105 |
| Also rendered once | 6 of 112 |

The rest are refused while the flood's bulks are being executed, as beside any flood of the same index. Such a response ignores `pretty`, as that of a sliced bulk does.

**Tests.** In `SlowReaderIT`, `unreadFailuresAreHeldWithoutTheirRequestsOrAnEviction` and `parameterThatEveryFailureWouldQuoteIsRefused` failed without the fix.
