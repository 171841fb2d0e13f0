package io.seqstore.common;

import java.util.List;

/** Name patterns in which {@code *} matches any run of characters, as in index and field patterns. */
public final class Wildcards {
    private static final int MAX_SHORT_PART_LENGTH = 64;

    private Wildcards() {}

    public static boolean isPattern(String text) {
        return text.indexOf('*') >= 0;
    }

    public static boolean matchesAny(Iterable<String> patterns, String name) {
        for (String pattern : patterns) {
            if (matches(pattern, name)) {
                return true;
            }
        }
        return false;
    }

    /** Applies a list of names, patterns, {@code _all} and {@code -exclusions} in order: the last element that matches decides. */
    public static boolean isSelected(List<String> nameList, String name) {
        for (String element : nameList.reversed()) {
            if (element.equals("_all") || matches(element, name)) {
                return true;
            }
            if (element.startsWith("-") && matches(element.substring(1), name)) {
                return false;
            }
        }
        return false;
    }

    /** Matches each literal part at its leftmost position, so there is no backtracking. Subject to {@link Cancellation}. */
    public static boolean matches(String pattern, String name) {
        Cancellation.recordWork((long) pattern.length() + name.length());
        int star = pattern.indexOf('*');
        if (star < 0) {
            return pattern.equals(name);
        }
        if (!name.regionMatches(0, pattern, 0, star)) {
            return false;
        }
        int position = star;
        for (int nextStar; (nextStar = pattern.indexOf('*', star + 1)) >= 0; star = nextStar) {
            String part = pattern.substring(star + 1, nextStar);
            position = findPart(name, part, position);
            if (position < 0) {
                return false;
            }
            position += part.length();
        }
        int suffixLength = pattern.length() - star - 1;
        int suffixStart = name.length() - suffixLength;
        return suffixStart >= position && name.regionMatches(suffixStart, pattern, star + 1, suffixLength);
    }

    /** {@link String#indexOf} can compare the whole part at every position, and cannot be cancelled. */
    public static int findPart(String name, String part, int start) {
        if (part.length() <= MAX_SHORT_PART_LENGTH) {
            return name.indexOf(part, start);
        }
        for (int position = start; position + part.length() <= name.length(); position++) {
            Cancellation.recordWork(part.length());
            if (name.startsWith(part, position)) {
                return position;
            }
        }
        return -1;
    }
}
