/**
 * JSON sources as columns, from which every byte can be restored. The encoding does not depend on a mapping.
 *
 * <p>A source is a <em>skeleton</em> and one value per <em>slot</em> of that skeleton. A skeleton is a sequence of
 * <em>fragments</em>, each a literal and the <em>column</em> of the value that follows it. A column is one JSON path and
 * {@link io.seqstore.common.column.TokenKind}. Whitespace, member names, duplicate keys, quotes, nulls and empty containers are
 * in the literals.
 *
 * <ul>
 *   <li>{@link io.seqstore.common.column.LineSplitter} splits a bulk while it validates it, and {@link
 *       io.seqstore.common.column.DocumentSplitter} splits stored rows.
 *   <li>{@link io.seqstore.common.column.ColumnTable} is what the indexer and the sealer read.
 *   <li>{@link io.seqstore.common.column.ColumnBlockWriter} stores a table, {@link io.seqstore.common.column.ColumnBlock} loads
 *       it, and {@link io.seqstore.common.column.SourceAssembler} restores sources. A write request and a sealed batch use the
 *       same format; the writer's heuristics are no part of it.
 * </ul>
 *
 * <p>Numbers are LEB128 unless they have a type; {@code svar} is zigzag LEB128. Checksums are CRC32C.
 *
 * <pre>
 * block     = magic:int32 directoryChecksum:int32 directoryLength:int32 directory page*
 * directory = frame of text, frame of structure
 * frame     = length storedLength bytes                       zstd, unless the lengths are equal
 * text      = pathName* literal* (inlineString '\n')*
 * structure = rowCount maxSourceLength
 *             deltas of pathCode, nameLength*                 pathCode = 2 * parent + (1 for an array element)
 *             deltas of columnCode                            columnCode = 6 * path + token kind
 *             deltas of fragmentColumn, literalLength*        -1 for the last fragment of a skeleton
 *             skeletonCount (deltas of fragment)*
 *             inline(skeleton of each row)
 *             column*                                         value counts follow from the skeletons
 *             textBytes                                       of all strings, to plan the heap of a merge
 * deltas    = count svar*                                     each from the previous value, the first from 0
 * inline    = integers*                                       512 values each
 *
 * column    = valueType, then for
 *   NONE:        nothing
 *   NUMBER:      scale:u8 hasVaryingDigits:u8 pages           page = [integers of fraction digits] integers
 *   TIMESTAMP:   scale:u8 hasVaryingDigits:u8 hasSpace:u8 zone:string pages
 *   DICTIONARY:  entryCount strings [ordinals]                one entry needs no ordinals
 *   HEX, TEXT:   strings
 * ordinals  = 0 pages                                         page = integers
 *           | 1 + keyColumn, keyEntryCount, inline(ordinal for each ordinal of the key column)
 * strings   = 0                                               inline in the text
 *           | 1 pages                                         page = frame of (string '\n')*
 *           | 2 pages                                         page = digitCount, an int32 per 8 hexadecimal digits
 *           | 3 pages pages                                   one dictionary, then pages, of package message
 * pages     = pageCount (valueCount length checksum:int32)*   pages are stored in the order of these entries
 *
 * integers  = minimum:svar range [divisor mode:u8 body]       value = minimum + divisor * offset; no body if range is 0
 * body      = mode 0: sequence of offsets
 *           | mode 1: firstOffset, sequence of zigzag differences
 *           | mode 2: runCount, sequence of offsets, sequence of run lengths
 *           | mode 3: nextOffset 0:u8 width:u8{3} byteCount, bits of each offset in its tier's width, 2 bits of each tier
 *                                                             tier 0 has no bits, and takes nextOffset, which then grows by 1
 * sequence  = base width:u8 exceptionCount bits [exceptionWidth:u8 bits of indices, bits of the part above width]
 * </pre>
 *
 * <p>Bits are packed from the lowest, and padded to a byte. An exception's index has the width of the last index. All pages of a
 * dictionary's entries but the last have the same power of two of entries. The pages of one column are adjacent, so a scan reads
 * the directory and one range, and a get one page per column. The batch's metadata repeats the directory's length and checksum, and
 * the directory has the checksum of each page, so no read returns unverified bytes.
 */
package io.seqstore.common.column;
