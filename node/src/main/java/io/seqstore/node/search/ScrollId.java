package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one page of a scroll.
 *
 * @param pageIndex the page that this id requests; the opening search returns page 0
 * @param key identifies the scroll on its coordinator and cannot be guessed
 */
record ScrollId(long pageIndex, String key, String coordinatorName) {
    private static final Pattern FORMAT = Pattern.compile("([1-9][0-9]{0,17})-([^_]+)_(.+)");

    static ScrollId parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw StoreException.ofIllegalArgument("cannot parse [scroll_id] value [" + text + "]");
        }
        return new ScrollId(Long.parseLong(matcher.group(1)), matcher.group(2), matcher.group(3));
    }

    /** Returns whether this is the id in the response of the opening search. */
    boolean isFirst() {
        return pageIndex == 1;
    }

    ScrollId withPageIndex(long newPageIndex) {
        return new ScrollId(newPageIndex, key, coordinatorName);
    }

    @Override
    public String toString() {
        return pageIndex + "-" + key + "_" + coordinatorName;
    }
}
