package io.seqstore.search.aggregation.pipeline;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;
import org.apache.lucene.expressions.Expression;
import org.apache.lucene.expressions.js.JavascriptCompiler;
import org.apache.lucene.search.DoubleValues;

/** The {@code script} of an aggregation: one expression over doubles. Immutable. */
public final class ArithmeticScript {
    /** The compiler recurses, at worst for each character. */
    private static final int MAX_SCRIPT_LENGTH = 512;

    private static final Cache<String, Expression> EXPRESSIONS =
            Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

    private static final Map<String, MethodHandle> FUNCTIONS = listFunctions();

    private final Expression expression;
    private final List<String> inputNames;
    private final JsonNode constants;

    private ArithmeticScript(String source, List<String> inputNames, JsonNode constants) {
        this.expression = EXPRESSIONS.get(source, ArithmeticScript::compileScript);
        this.inputNames = inputNames;
        this.constants = constants;
    }

    /** Those of the compiler, and those of {@link Math} over doubles. */
    private static Map<String, MethodHandle> listFunctions() {
        Map<String, MethodHandle> functions = new HashMap<>(JavascriptCompiler.DEFAULT_FUNCTIONS);
        try {
            for (Method method : Math.class.getMethods()) {
                if (Set.copyOf(List.of(method.getParameterTypes())).equals(Set.of(double.class))
                        && (method.getReturnType() == double.class
                                || method.getName().equals("round"))) {
                    MethodHandle handle = MethodHandles.publicLookup().unreflect(method);
                    functions.putIfAbsent(
                            method.getName(), handle.asType(handle.type().changeReturnType(double.class)));
                }
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot access a public method of Math", e);
        }
        return Map.copyOf(functions);
    }

    /** @param inputNames the variables apart from the script's {@code params} */
    public static ArithmeticScript parse(JsonNode definition, List<String> inputNames) {
        JsonFields fields = new JsonFields(
                "script",
                definition.isObject()
                        ? definition
                        : Json.MAPPER.createObjectNode().set("source", definition));
        boolean isPainless = fields.getChoice("lang", "painless", "expression").equals("painless");
        JsonNode constants = Objects.requireNonNullElse(fields.getNode("params"), MissingNode.getInstance());
        String text = fields.requireString(fields.getNode("inline") != null ? "inline" : "source");
        fields.rejectUnreadKeys();
        if (text.length() > MAX_SCRIPT_LENGTH) {
            throw StoreException.ofIllegalArgument(
                    "[script] exceeds the limit of [" + MAX_SCRIPT_LENGTH + "] characters");
        }
        // The compiler has no type suffixes, as in 1000L or 2d.
        String source = text.strip()
                .replaceAll("(?<![\\w.'])(\\d+)[dDfF]\\b", "$1.0")
                .replaceAll("(?<![\\w.'])(\\d+(?:\\.\\d+)?)[lLdDfF]\\b", "$1");
        ArithmeticScript script = new ArithmeticScript(source, inputNames, constants);
        for (String variable : script.expression.variables) {
            String name = getParameterName(variable);
            if (!inputNames.contains(name) && !constants.path(name).isNumber()) {
                throw StoreException.ofIllegalArgument("[script] uses [" + variable + "], which is neither "
                        + inputNames + " of [buckets_path] or the field, nor a number in [params]");
            }
        }
        if (isPainless
                && !IntegerDivisions.findAll(source.replaceFirst("^return\\b", ""), script::isIntegerVariable).stream()
                        .allMatch(division ->
                                new ArithmeticScript(division, inputNames, constants).isConstantInteger())) {
            throw StoreException.ofIllegalArgument(
                    "[script] divides two integers in [" + text
                            + "] with a possible remainder, which is not supported; write one of them as a decimal, such as 1.0");
        }
        return script;
    }

    private boolean isIntegerVariable(String variable) {
        String name = getParameterName(variable);
        return !inputNames.contains(name) && constants.path(name).isIntegralNumber();
    }

    private boolean isConstantInteger() {
        return inputNames.stream().noneMatch(this::usesInput)
                && createEvaluator(new double[0]).getAsDouble() % 1 == 0;
    }

    boolean usesInput(String name) {
        return Stream.of(expression.variables)
                .map(ArithmeticScript::getParameterName)
                .anyMatch(name::equals);
    }

    /** Returns a function of the current {@code inputs}, which are in the order of their names. */
    public DoubleSupplier createEvaluator(double[] inputs) {
        DoubleValues[] arguments = Stream.of(expression.variables)
                .map(ArithmeticScript::getParameterName)
                .map(name -> new DoubleValues() {
                    private final int index = inputNames.indexOf(name);
                    private final double constant = constants.path(name).asDouble();

                    @Override
                    public double doubleValue() {
                        return index < 0 ? constant : inputs[index];
                    }

                    @Override
                    public boolean advanceExact(int document) {
                        return true;
                    }
                })
                .toArray(DoubleValues[]::new);
        return () -> {
            try {
                return expression.evaluate(arguments);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private static String getParameterName(String variable) {
        return variable.replaceFirst("^params(?:\\.(.+)|\\['(.+)'])$", "$1$2");
    }

    private static Expression compileScript(String source) {
        try {
            return JavascriptCompiler.compile(
                    source.replaceAll("^return\\b|;$", "")
                            .replaceAll("\\bMath\\.PI\\b", Double.toString(Math.PI))
                            .replaceAll("\\bMath\\.E\\b", Double.toString(Math.E))
                            .replace("Math.", ""),
                    FUNCTIONS);
        } catch (ParseException | IllegalArgumentException | IllegalStateException e) {
            throw new StoreException(
                    400,
                    "script_exception",
                    "[script] must be one arithmetic expression, but is [" + source + "]: " + e.getMessage(),
                    e);
        }
    }
}
