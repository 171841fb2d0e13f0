package io.seqstore.common.column;

/**
 * What the timestamps of one column have in common.
 *
 * @param hasSpace whether a space, and not {@code T}, separates the date from the time
 * @param zone the text after the time: empty, {@code Z}, or a sign and then {@code hh:mm} or {@code hhmm}, which may be out of range
 */
public record TimestampFormat(boolean hasSpace, String zone) {}
