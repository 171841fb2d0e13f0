# Telling a torn last WAL frame from a corrupt one

Stamps at both ends of each 512-byte sector prove an incomplete write, so recovery no longer takes a damaged last frame for a torn one; they cost 3.1% of the log's bytes and no fsync.

Simulator seed 5396553 lost an acknowledged write: a byte of the last synced frame was flipped, a power loss dropped the
unsynced end marker, and recovery discarded the frame. The rule was "torn unless proved synced". It is now "corrupt unless
proved incomplete".

## Options

| Option | Outcome |
|---|---|
| Sync the end marker | Two serial fsyncs per commit. Not built. |
| A checksum and a generation in each sector | Needs atomic sectors. `MemoryDisk` tears writes at any byte, so a plain power loss would count as corruption, or the disk model would have to be weakened. Not built. |
| Parity, to repair the last frame | Repairs small damage, but larger damage still looks torn. Not built. |
| **A stamp at each end of a sector, and no further checksum** | Chosen. |

A write that is torn inside a sector leaves one of its stamps wholly old, or else only part of a stamp is missing and the
content is complete. A complete frame is always safe to replay. Damage to the content leaves both stamps new, and random
damage to a stamp matches an old one with probability (sectors logged so far) / 2^64, which is 10^-7 after a petabyte.

Three details follow from the rule that the previous content of a sector must have stale stamps:

- Frames are padded to sectors, by 248 bytes per fsync on average.
- The end marker lies between the stamps of its sector. As a special stamp, a torn marker under a torn frame would be
  neither old nor new.
- Recovery truncates a torn frame, since its partial stamps would otherwise survive into the next use of the file.
  `MemoryDisk` showed truncated bytes again when a file grew; it now shows zeros, as a file system does.

No format can tell a sector that the disk has returned to its exact previous content from one that was never written,
without a later write. The end marker stays for that case.

## Cost

In a profile of `not-indexed`, copying frames into stamped sectors takes 0.03 µs per document over three copies. That is an
upper bound on the added CPU, since the earlier format made the same copy without stamps.

## Tests

`LastFrameTest` takes a frame of five sectors, in growing and recycled files, with and without earlier frames, and without
its end marker. It flips every byte, randomizes every subset of sectors, omits every subset of sectors, and tears the write
at every byte. It replaces the test of the restored end marker. The test that flips every byte of a synced log now loses
the marker too, and accepts a flip in a stamp or in padding if the whole history is recovered.

With the flipped-byte and all-node power-loss faults enabled in every seed, and half of the flips followed at once by a power
loss, 20,000 seeds from 5,390,000 passed (17,698 flips, 71,420 power losses).
