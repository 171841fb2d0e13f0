# Microseconds in `search`, and NUL bytes in `ingest`

**Order.** A `date` has milliseconds, and ties between shards fall to sequence numbers. A column for the finer digits would cost every index about 10 bits per document, and `date_nanos` as the
default would change all sort values. So the command orders each millisecond by the sources. If those have finer digits, it reads the oldest millisecond completely, because `--size` can cut it.

**NUL bytes.** One NUL in the first line marked a file as binary or UTF-16. A crash or `copytruncate` leaves a run of them, which can exceed the line limit. A run now counts as one character, is dropped at the
ends of a line, and a file is refused only if its first line has several runs, more than one per 16 characters. Splitting a line at a run was rejected: a message can contain a NUL.
Examining the first kilobytes instead of the first line would block on a pipe.

**Variants.** Of 73 ways to save two sample files, none lost or misread a line without a message. A line with `NaN`, a trailing comma or a comment is stored as text, with a notice.
