# Sealing expanded repeated text until the heap ran out

A node with a heap of 256 MB exited with `OutOfMemoryError` after 15,000 documents, and again after its restart, because it sealed the same batches again.

## Problem

A [sealed block](630-column-blocks.md) ends by its text bytes, which bound the heap of the template encoder. That count takes each entry of a request's dictionary once.
The merge, however, gave up the dictionary if the first eighth of the values were distinct, or over half of all. It then expanded every repetition, so only
the limit of 40 MiB on source bytes applied. Ordinary messages followed by a burst of one exception have this shape.

The input was 6,000 distinct short messages and then 9,000 copies of three stack traces of about 5 KB, in one field, followed by `_forcemerge`.

| Heap | Result before the fix |
|---|---|
| 256 MB | Exit with status 3, and again after the restart |
| 384 MB | 345 MB in use |

With traces that differ less, a heap of 256 MB had 254 MB in use, and 19 MB when the first messages were repeated too.

## Options

| Option | Result |
|---|---|
| Keep the dictionary if expanding it would more than double the text | Chosen. The text of a block is at most twice its limit. |
| Count every repetition toward the limit | Not built. Constant fields would end the blocks of container logs early, and their dictionaries would repeat. |
| Skip templates for a long column | Not built. The expanded text and its pages would still take the heap. |

## Wrong guesses

Many small requests with 60 fields, arrays of 60,000 numbers, 360,000 distinct skeletons and 100 levels of nesting all sealed within 256 MB.
The first stack traces did too: most of their numbers were constant, and a constant takes no symbol.
