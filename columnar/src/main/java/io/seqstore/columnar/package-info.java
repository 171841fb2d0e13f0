/**
 * Stores a sequence of document sources as columns, and restores each byte for byte. It needs no mapping, accepts any bytes,
 * and does no I/O of its own. {@link io.seqstore.columnar.RangeEncoder} writes a range, and {@link
 * io.seqstore.columnar.SourceCursor} and {@link io.seqstore.columnar.FieldCursor} read it.
 *
 * <h2>Model</h2>
 *
 * A source is a <em>skeleton</em> whose slots are filled with the next values of their columns. A skeleton has the keys, the
 * whitespace, and the values that many sources share. A column has the other scalar values of one JSON path, with their quotes.
 * Column 0 has the sources that are stored whole, whose skeleton is one slot.
 *
 * <p>A value is a path through its column's <em>template graph</em>, from node 0 to the terminal. A node spells a variable and
 * then chooses an edge, which spells a literal. Each variable, each choice among several edges, and the skeleton of each source
 * is a 64-bit <em>symbol</em> with its own <em>model</em>. Skeletons, graphs and models are in the directory. A block has only
 * symbols and text, and needs no other block. The encoder's heuristics are no part of the format.
 *
 * <h2>Layout</h2>
 *
 * Numbers are LEB128 unless they have a type. {@code u32} is little-endian, and checksums are CRC32C. The containing file
 * carries the format version.
 *
 * <pre>
 * range     = block*, directory, directoryLength:u32, checksum:u32    checksum of directory and directoryLength
 * block     = stream of skeleton ids, stream of each column, frame    the frame has the text of each column in turn
 * stream    = binBytes &lt;&lt; 2 | hasOffsets &lt;&lt; 1 | hasText, [offsetBytes], [textBytes], coded bins, offsets
 * frame     = length, storedLength, bytes                             zstd, unless the lengths are equal
 * directory = frame of text, frame of structure, frame of bins
 *
 * structure = skeletonCount, skeleton*, model of skeleton ids, columnCount, graph*, blockCount, entry*
 * skeleton  = slotCount, (literalLength, column)*, literalLength      in the text, "" follows each literal but the last
 * graph     = node*                                                   breadth-first, until every target is defined
 * node      = format, edgeCount, [model of the variable], [model of the choice], (literalLength, target)*
 * target    = 0: the terminal | 1: the next new node | 1 + the index of a node
 * model     = predictor:u8, binCount, (width:u8, [weightCode:u8])*    a single bin has no weightCode
 * entry     = sourceCount, maxSourceLength, blockLength, checksum:u32 at most 512 sources
 * </pre>
 *
 * Each literal takes the next bytes of the text. Each bin takes the next zigzag number of the bins, which is its lower bound
 * less that of the model's previous bin.
 *
 * <table>
 * <caption>A format is {@code parameter << 3 | kind}</caption>
 * <tr><th>Kind<th>The symbol is spelled as
 * <tr><td>0<td>nothing: the node has no variable
 * <tr><td>1<td>a decimal number, padded with zeros to {@code parameter} digits
 * <tr><td>2<td>a decimal number without its first digit, which is 1
 * <tr><td>3, 4<td>{@code parameter} hexadecimal digits, in lower and upper case
 * <tr><td>5<td>{@code yyyy-MM-ddTHH:mm:ss.f}, in units of the last digit since 1970. {@code parameter & 15} is the number of
 *     fraction digits; 16 replaces {@code T} with a space, and 32 the point with a comma
 * <tr><td>6<td>that many of the next bytes of the column's text
 * </table>
 *
 * <h2>Symbols</h2>
 *
 * A symbol is coded as a bin and an offset of {@code width} bits, which is added to the bin's lower bound. The predictor
 * interprets the sum. Symbols before the start of the block are 0.
 *
 * <table>
 * <caption>Predictors</caption>
 * <tr><td>0<td>The sum is the symbol.
 * <tr><td>1<td>The sum is the zigzag difference from the model's previous symbol.
 * <tr><td>2<td>Bin 0 repeats the model's previous symbol. In another bin, the sum is the symbol.
 * <tr><td>3 to 18<td>As 2, but bin 0 repeats the symbol that is {@code predictor - 2} positions earlier in the stream.
 * </table>
 *
 * A bin's weight is {@code (weightCode % 2 == 0 ? 5 : 7) << weightCode / 2}. With {@code scale = ((2^20 - binCount) << 32) /
 * totalWeight}, its frequency is {@code 1 + (weight * scale >> 32)}. The last bin has the rest of 2^20.
 *
 * <p>Bins are coded with rANS, as a little-endian state and then 32-bit words. Up to 8 bytes are all state; otherwise the state
 * has 5 to 8 bytes. The low 20 bits of the state select a bin by cumulative frequency. After each bin, a state below 2^31 takes
 * in the next word, if one is left. Offsets are packed without gaps, low bits first.
 */
package io.seqstore.columnar;
