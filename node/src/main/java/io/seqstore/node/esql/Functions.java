package io.seqstore.node.esql;

import java.util.HashMap;
import java.util.Map;

/** The scalar functions and operators, by name. */
final class Functions {
    /** Checks the arguments and returns the expression. */
    interface Binder {
        Expression bind(Invocation invocation);
    }

    private static final Map<String, Binder> BINDERS = new HashMap<>();

    static {
        Predicates.register(BINDERS);
        ConditionalFunctions.register(BINDERS);
        MathFunctions.register(BINDERS);
        StringFunctions.register(BINDERS);
        DateFunctions.register(BINDERS);
        MultivalueFunctions.register(BINDERS);
    }

    private Functions() {}

    static Expression bind(Invocation invocation) {
        Binder binder = BINDERS.get(invocation.name());
        if (binder != null) {
            return binder.bind(invocation);
        }
        DataType target = invocation.name().startsWith("to_")
                ? Casts.findTarget(invocation.name().substring(3))
                : null;
        if (target == null) {
            throw invocation.location().createSyntaxError("function [" + invocation.name() + "] is not supported");
        }
        return Casts.convertArgument(invocation, target);
    }
}
