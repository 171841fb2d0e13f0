/**
 * The segment file format. A segment is immutable and smaller than 2 GiB; offsets are 32-bit and absolute, fixed-width
 * integers are little-endian, and "packed" means consecutive values of one bit width, lowest bit first.
 *
 * <pre>
 * segment    = content crc32c:i32* contentLength:i32 formatVersion:i32 magic:i32     one CRC per 16 KiB of content
 * content    = field* FieldEntry* firstEntryOffset:i32
 * field      = [terms] values:column [documents:column]
 * </pre>
 *
 * <p>The values are numbers, term ordinals or, for text, length norms, ordered by document. The documents column names
 * the document of each value, and is omitted if every document has exactly one.
 *
 * <pre>
 * column     = packed((value - minimum) >>> shift)* header*          one of each per 1,024 values
 * header     = minimum:i64 maximum:i64 dataOffset:i32 bitWidth:u8 shift:u8
 *
 * terms      = (postings* termBlock)* (firstEightBytes:i64 termBlockOffset:i32 termBlockLength:i32)*
 * termBlock  = postingsLength:varint entry{1..32}
 * entry      = prefixLength:4 hex:1 suffixLength:3 varint(each length that did not fit)* suffix
 *              ( varint(document * 2 + 1) [position]                  the term's only occurrence
 *              | varint(documentCount * 2) postingsLength [repeatCount [impact:i32 if documentCount > 128]] )
 *
 * postings   = block*
 * block      = varint(gap * 2 + 1) [position]                         one occurrence
 *            | varint(gap * 2) documentCount:u8 varint(last - first) gapBits:u8
 *              [positionBits:u8 frequencyBits:u8 (minimumNorm:u8 | repeatCount impact:i32)]
 *              packed(gap - 1) [packed(frequency - 1) packed(position)]
 * </pre>
 *
 * <p>A suffix of at least four hexadecimal digits is stored as two digits per byte, with its length less four.
 * Brackets in entries and blocks mark parts that only text has. Apart from its first varint, a postings block does
 * not depend on document numbers, so a merge copies it.
 */
package io.seqstore.search.index.format;
