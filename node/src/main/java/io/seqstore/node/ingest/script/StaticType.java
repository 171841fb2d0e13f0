package io.seqstore.node.ingest.script;

import java.util.Set;

/** What Painless knows about an expression when it compiles it, as far as that changes the value of a conditional. */
enum StaticType {
    DEF,
    INTEGER,
    DECIMAL,
    OTHER;

    private static final Set<String> INTEGER_METHODS = Set.of(
            "length",
            "size",
            "count",
            "indexOf",
            "lastIndexOf",
            "compareTo",
            "intValue",
            "longValue",
            "Integer.parseInt",
            "Long.parseLong",
            "Math.round");
    private static final Set<String> DECIMAL_METHODS =
            Set.of("doubleValue", "floatValue", "Double.parseDouble", "Float.parseFloat");
    private static final Set<String> DEF_METHODS =
            Set.of("get", "getOrDefault", "put", "putIfAbsent", "set", "remove", "getKey", "getValue", "collect");

    static StaticType ofDeclaration(String type) {
        return switch (type) {
            case "def" -> DEF;
            case "byte", "short", "int", "long" -> INTEGER;
            case "float", "double" -> DECIMAL;
            default -> OTHER;
        };
    }

    /** Returns the result of a static method, or of a method whose receiver is not {@link #DEF}. */
    static StaticType ofMethod(String name) {
        if (INTEGER_METHODS.contains(name)) {
            return INTEGER;
        }
        if (DECIMAL_METHODS.contains(name) || name.startsWith("Math.")) {
            return DECIMAL;
        }
        return DEF_METHODS.contains(name) ? DEF : OTHER;
    }

    /** Returns the type of arithmetic on both types, or of a choice between them. */
    StaticType promoteWith(StaticType other) {
        if (this == OTHER || other == OTHER) {
            return OTHER;
        }
        return this == DEF || other == DEF ? DEF : this == other ? this : DECIMAL;
    }
}
