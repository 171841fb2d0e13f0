package io.seqstore.search.mapping;

import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive mapping versions with equal dynamic rules. Both bounds are inclusive.
 *
 * @param lastVersion unbounded for the latest rules, because a copy's metadata can trail its documents
 */
public record RuleRange(int firstVersion, int lastVersion, DynamicRules rules) {
    /** @param versions all mappings of an index, from version 0 */
    static List<RuleRange> groupVersions(List<Mapping> versions) {
        List<RuleRange> ranges = new ArrayList<>();
        int firstVersion = 0;
        DynamicRules rules = versions.getFirst().getDynamicRules();
        for (int version = 1; version < versions.size(); version++) {
            DynamicRules nextRules = versions.get(version).getDynamicRules();
            if (!nextRules.hasEqualParameters(rules)) {
                ranges.add(new RuleRange(firstVersion, version - 1, rules));
                firstVersion = version;
            }
            rules = nextRules;
        }
        ranges.add(new RuleRange(firstVersion, Integer.MAX_VALUE, rules));
        return List.copyOf(ranges);
    }

    public boolean overlapsVersions(long first, long last) {
        return firstVersion <= last && first <= lastVersion;
    }
}
