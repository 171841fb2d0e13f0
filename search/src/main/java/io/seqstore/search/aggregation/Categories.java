package io.seqstore.search.aggregation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Groups sequences of tokens, in the order of their arrival. A category keeps the tokens that all its members have in the same order, and
 * takes a member if those remain at least {@code threshold} percent of its longest member. Not thread-safe.
 */
final class Categories {
    private static final int MAX_CACHED_SEQUENCE_COUNT = 10_000;

    static final class Category {
        List<String> commonTokens;
        int maxTokenCount;

        Category(List<String> commonTokens, int maxTokenCount) {
            this.commonTokens = commonTokens;
            this.maxTokenCount = maxTokenCount;
        }
    }

    private final int threshold;
    private final List<Category> categories = new ArrayList<>();
    private final Map<List<String>, Integer> numbersBySequence = new HashMap<>();

    Categories(int threshold) {
        this.threshold = threshold;
    }

    Category getCategory(int number) {
        return categories.get(number);
    }

    /**
     * Adds a message, or a category of another shard, and returns the number of its category.
     *
     * @param maxTokenCount of the longest member that {@code tokens} stands for
     */
    int addSequence(List<String> tokens, int maxTokenCount, LongConsumer memoryReserver) {
        Integer known = tokens.size() == maxTokenCount ? numbersBySequence.get(tokens) : null;
        if (known != null) {
            return known;
        }
        int number = mergeSequence(tokens, maxTokenCount);
        boolean isCached = tokens.size() == maxTokenCount && numbersBySequence.size() < MAX_CACHED_SEQUENCE_COUNT;
        if (isCached || number == categories.size()) {
            memoryReserver.accept(128
                    + tokens.stream()
                            .mapToLong(token -> 56 + 2L * token.length())
                            .sum());
        }
        if (number == categories.size()) {
            categories.add(new Category(tokens, maxTokenCount));
        }
        if (isCached) {
            numbersBySequence.put(tokens, number);
        }
        return number;
    }

    /** Returns the number of the most similar category, which takes the sequence, or else the number of categories. */
    private int mergeSequence(List<String> tokens, int maxTokenCount) {
        Set<String> tokenSet = new HashSet<>(tokens);
        int bestNumber = categories.size();
        List<String> bestTokens = List.of();
        for (int number = 0; number < categories.size(); number++) {
            Category category = categories.get(number);
            int requiredCount = Math.max(
                    bestTokens.size() + 1,
                    Math.ceilDiv(threshold * Math.max(maxTokenCount, category.maxTokenCount), 100));
            if (tokens.size() >= requiredCount && hasSharedTokens(category.commonTokens, tokenSet, requiredCount)) {
                List<String> commonTokens = findCommonSubsequence(category.commonTokens, tokens);
                if (commonTokens.size() >= requiredCount) {
                    bestNumber = number;
                    bestTokens = commonTokens;
                }
            }
        }
        if (bestNumber < categories.size()) {
            Category best = categories.get(bestNumber);
            best.commonTokens = bestTokens;
            best.maxTokenCount = Math.max(best.maxTokenCount, maxTokenCount);
        }
        return bestNumber;
    }

    private static boolean hasSharedTokens(List<String> tokens, Set<String> otherTokens, int requiredCount) {
        int spareCount = tokens.size() - requiredCount;
        for (int index = 0; index < tokens.size() && spareCount >= 0; index++) {
            spareCount -= otherTokens.contains(tokens.get(index)) ? 0 : 1;
        }
        return spareCount >= 0;
    }

    private static List<String> findCommonSubsequence(List<String> left, List<String> right) {
        // The length of the longest common subsequence of two suffixes.
        int[][] lengths = new int[left.size() + 1][right.size() + 1];
        for (int row = left.size() - 1; row >= 0; row--) {
            for (int column = right.size() - 1; column >= 0; column--) {
                lengths[row][column] = left.get(row).equals(right.get(column))
                        ? lengths[row + 1][column + 1] + 1
                        : Math.max(lengths[row + 1][column], lengths[row][column + 1]);
            }
        }
        List<String> common = new ArrayList<>();
        for (int row = 0, column = 0; lengths[row][column] > 0; ) {
            if (left.get(row).equals(right.get(column))) {
                common.add(left.get(row++));
                column++;
            } else if (lengths[row + 1][column] >= lengths[row][column + 1]) {
                row++;
            } else {
                column++;
            }
        }
        return common;
    }
}
