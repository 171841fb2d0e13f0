package io.seqstore.common;

import java.util.List;

/** Name patterns in which {@code *} matches any run of characters, as in index and field patterns. */
public final class Wildcards {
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

    /** Matches each literal part at its leftmost position, so there is no backtracking. */
    public static boolean matches(String pattern, String name) {
        if (!isPattern(pattern)) {
            return pattern.equals(name);
        }
        String[] parts = pattern.split("\\*", -1);
        if (!name.startsWith(parts[0])) {
            return false;
        }
        int position = parts[0].length();
        for (int i = 1; i < parts.length - 1; i++) {
            position = name.indexOf(parts[i], position);
            if (position < 0) {
                return false;
            }
            position += parts[i].length();
        }
        String suffix = parts[parts.length - 1];
        return name.length() - suffix.length() >= position && name.endsWith(suffix);
    }
}
