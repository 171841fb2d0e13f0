/**
 * The segment file format. A segment is immutable and smaller than 2 GiB; offsets are 32-bit and absolute, fixed-width
 * integers are little-endian, and "packed" means consecutive values of one bit width, lowest bit first.
 *
 * <pre>
 * segment    = content crc32c:i32* contentLength:i32 formatVersion:i32 magic:i32     one CRC per 8 KiB of content
 * content    = field* FieldEntry* firstEntryOffset:i32
 * field      = [terms [[tokenHashes] templateNorm:u8*] groupIndex | hashes] values:column [documents:column]
 * </pre>
 *
 * <p>The values are numbers, term ordinals or, for text, template ordinals, ordered by document. The documents column names
 * the document of each value, and is omitted if every document has exactly one. The group index lists the groups of 64
 * values, or single values, in which each ordinal occurs. A keyword therefore has no postings, and a term of text has them
 * only for its templates and for the documents in whose template it is not. A hashed keyword has
 * neither terms nor ordinals: its values are zeros, and readers get the strings from the sources. So they do the rare
 * tokens of a text that has {@link io.seqstore.search.index.format.TokenHashes}.
 *
 * <p>If an earlier keyword, the key, determines the ordinals of a field, that field has {@code packed(ordinal of each key ordinal)} in
 * place of its group index and values, and its entry refers to those of the key.
 *
 * <pre>
 * column     = values* header*                                       one of each per 1,024 values; one header if all are equal
 * header     = minimum:i64 maximum:i64 dataOffset:i32 bitWidth:u8 encoding:2 shift:6
 * values     = packed(delta)                                         delta = (value - minimum) >>> shift
 *            | runGroupsOffset:i32 runGroup*? packed(delta of each run)        the groups may be another column's
 *            | paletteSize:u8 deltaBits:u8 packed(distinct delta) packed(rank)
 *            | slope:i64 intercept:i64 packed(delta - intercept - slope * index / 1024)
 *            | nothing                                               bitWidth is 127: the numbers are read from the sources
 *
 * runGroup   = runStarts:i64 earlierRunStartCount:u16               one per 64 values
 *
 * hashes     = sortedList(hash * segmentDocumentCount + document) firstBytes:256 allBytes:256      no values with a text parent
 * tokenHashes = sortedList(hash * groupCount + group of 128 documents) shapeCount:varint (length:varint shape)*
 * groupIndex = sortedList(ordinal * groupCount + group)
 * sortedList = (packed(low bits) unary(high bits))* (first:i64 dataOffset:i32 lowBitCount:u8)*
 *              Elias-Fano blocks of 128 values, each less the first value and its index
 *
 * terms      = (postings* termBlock dictionary?)* (firstEightBytes:i64 termBlockOffset:i32 termBlockLength:i32 letters:i32?)*
 *              dictionaryOffset:i32*
 * termBlock  = postingsLength:varint dictionaryNumber:varint entry{1..32}            up to 64 for text
 * entry      = prefixLength:4 hex:1 suffixLength:3 varint(each length that did not fit)* suffix reference*
 *              ( documentCount:varint                                 a keyword
 *              | inDocuments:location                                 text
 *              | 0:u8 documentCount:varint repeatCount:varint inDocuments:location inTemplates:location )
 * location   = document position 1:1 varint(rest of position)?        the only occurrence; see InlineFormat
 *            | varint(documentCount * 2) [postingsLength repeatCount impact:i32?]
 * reference  = last:1 hex:1 literalLength:5 fragmentOffset:18 fragmentLength:7 literal
 *
 * postings   = block*
 * block      = varint(gap * 2 + 1) position                           one occurrence
 *            | varint(gap * 2) documentCount:u8 varint(last - first) repeats:1 runs:1 gapBits:6 storedGapCount:u8?
 *              positionCode:u8 positionSet? (minimumNorm:u8 | frequencyBits:u8 repeatCount impact:i32)
 *              packed(gap - 1) packed(frequency - 1) packed(position)
 * </pre>
 *
 * <p>For text, the index has the set of the letters a to z of each term block. A suffix of at least four hexadecimal digits is stored as two digits per byte, with its length less four.
 * The prefix lengths 14 and 15 stand for a varint, and 15 also announces references. Each reference appends a fragment of
 * the next dictionary in the file, which is up to 256 KiB of uncompressed sample terms, and then a literal.
 *
 * <p>A block with the runs flag stores only the gaps above
 * 1, each as {@code (gap - 1) * 128 + index}. A position code is the bit width of the positions, or 64 plus the block's only
 * position, or 128 plus the byte count of a bit set of its positions, in which case each position is stored as its rank in
 * that set. Apart from its first varint, a postings block does not depend on document numbers, so a merge copies it.
 */
package io.seqstore.search.index.format;
