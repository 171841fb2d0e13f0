package io.seqstore.search.mapping;

import com.google.re2j.PatternSyntaxException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * Estimates the instructions of an RE2 expression before it is compiled. RE2/J unrolls counted repetitions without a limit, and exposes
 * no syntax tree. This reads the tree of its own parser, because any difference in a second parser could hide a repetition.
 */
final class ProgramSizeEstimator {
    private ProgramSizeEstimator() {}

    /** Throws {@link PatternSyntaxException} if {@code expression} is invalid. */
    static double estimateProgramSize(String expression) {
        try {
            Method parser = Class.forName("com.google.re2j.Parser").getDeclaredMethod("parse", String.class, int.class);
            parser.setAccessible(true);
            int flags = findField(Class.forName("com.google.re2j.RE2"), "PERL").getInt(null);
            return estimateNodeSize(parser.invoke(null, expression, flags));
        } catch (ReflectiveOperationException e) {
            if (e instanceof InvocationTargetException && e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new LinkageError("this version of RE2/J has another syntax tree", e);
        }
    }

    private static double estimateNodeSize(Object node) throws ReflectiveOperationException {
        Class<?> type = node.getClass();
        String operator = String.valueOf(findField(type, "op").get(node));
        if (operator.equals("LITERAL")) {
            return ((int[]) findField(type, "runes").get(node)).length;
        }
        double size = 1;
        if (findField(type, "subs").get(node) instanceof Object[] children) {
            for (Object child : children) {
                size += estimateNodeSize(child);
            }
        }
        if (!operator.equals("REPEAT")) {
            return size;
        }
        int maxCount = findField(type, "max").getInt(node);
        return maxCount == 0
                ? 1
                : size * (maxCount > 0 ? maxCount : findField(type, "min").getInt(node) + 1);
    }

    private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
