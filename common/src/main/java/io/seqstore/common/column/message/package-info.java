/**
 * Stores a column of log messages as templates and variables, and restores each byte for byte. It accepts any bytes, does
 * no I/O, and leaves checksums and the format version to its container.
 *
 * <p>A value is a path through the column's <em>template graph</em>, from node 0 to the terminal. A node spells a variable and
 * then chooses an edge, which spells a literal. Each variable, and each choice among several edges, is a 64-bit <em>symbol</em>
 * with its own <em>model</em>. The graph and the models are in the dictionary. A page has only symbols and text, and needs no
 * other page. The encoder's heuristics are no part of the format. Numbers are LEB128 unless they have a type.
 *
 * <pre>
 * page       = valueCount, binBytes, offsetBytes, coded bins, offsets, [frame of text]
 * frame      = length, storedLength, bytes                            zstd, unless the lengths are equal
 * dictionary = frame of text, frame of structure, frame of bins
 *
 * structure  = maxValueLength, node*                                  breadth-first, until every target is defined
 * node       = format, edgeCount, [model of the variable], [model of the choice], (literalLength, target)*
 * target     = 0: the terminal | 1: the next new node | 1 + the index of a node
 * model      = predictor:u8, binCount, (width:u8, [weightCode:u8])*   a single bin has no weightCode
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
 * <tr><td>6<td>that many of the next bytes of the page's text
 * </table>
 *
 * <h2>Symbols</h2>
 *
 * A symbol is coded as a bin and an offset of {@code width} bits, which is added to the bin's lower bound. The predictor
 * interprets the sum. Symbols before the start of the page are 0.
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
package io.seqstore.common.column.message;
