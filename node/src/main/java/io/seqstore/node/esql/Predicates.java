package io.seqstore.node.esql;

import io.seqstore.search.query.field.TermPatterns;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;

/** The operators and functions that return booleans, in three-valued logic. */
final class Predicates {
    private Predicates() {}

    static void register(Map<String, Functions.Binder> binders) {
        Map.<String, IntPredicate>of(
                        "==",
                        order -> order == 0,
                        "!=",
                        order -> order != 0,
                        "<",
                        order -> order < 0,
                        "<=",
                        order -> order <= 0,
                        ">",
                        order -> order > 0,
                        ">=",
                        order -> order >= 0)
                .forEach((symbol, test) -> binders.put(symbol, invocation -> bindComparison(invocation, test)));
        binders.put(
                "and", invocation -> invocation.castAll(DataType.BOOLEAN).bind(DataType.BOOLEAN, createJunction(0)));
        binders.put("or", invocation -> invocation.castAll(DataType.BOOLEAN).bind(DataType.BOOLEAN, createJunction(1)));
        binders.put(
                "not",
                invocation -> invocation
                        .castAll(DataType.BOOLEAN)
                        .bind(DataType.BOOLEAN, Kernel.ofNumbers((value, _) -> 1 - value)));
        binders.put(
                "is null",
                invocation -> invocation.bind(DataType.BOOLEAN, (call, page) -> {
                    CellBlock block = call.evaluateArguments(page)[0];
                    long[] results = new long[page.rowCount];
                    Arrays.setAll(results, row -> block.getValueCount(row) == 0 ? 1 : 0);
                    return CellBlock.ofNumbers(DataType.BOOLEAN, page.rowCount, null, results, null);
                }));
        binders.put("in", Predicates::bindList);
        binders.put(
                "like", invocation -> bindPattern(invocation, pattern -> TermPatterns.compileWildcard(pattern, false)));
        binders.put(
                "rlike",
                invocation -> bindPattern(
                        invocation,
                        pattern -> TermPatterns.compileRegexp(pattern, TermPatterns.parseRegexpFlags("ALL"), false)));
        binders.put("cidr_match", Predicates::bindAddressBlocks);
    }

    private static Expression bindComparison(Invocation invocation, IntPredicate test) {
        DataType type = invocation.findCommonType();
        if (type == DataType.UNSIGNED_LONG
                && invocation.arguments().stream().anyMatch(argument -> !isUnsigned(argument))) {
            return invocation.bindValues(
                    DataType.BOOLEAN,
                    values -> test.test(Casts.toDecimal(values[0]).compareTo(Casts.toDecimal(values[1]))));
        }
        // The encoding of -0.0 is -1.
        long negativeZero = type == DataType.DOUBLE ? -1 : 0;
        return invocation
                .castAll(type)
                .bind(
                        DataType.BOOLEAN,
                        type.isEncoded()
                                ? Kernel.ofNumbers((left, right) -> test.test(Long.compare(
                                                left == negativeZero ? 0 : left, right == negativeZero ? 0 : right))
                                        ? 1
                                        : 0)
                                : Kernel.ofValues(values -> test.test(type.compareValues(values[0], values[1]))));
    }

    private static boolean isUnsigned(Expression argument) {
        return argument.type() == DataType.UNSIGNED_LONG
                || (Literal.findValue(argument) instanceof Long value && value >= 0);
    }

    /** One argument that has {@code decisiveValue} decides the result, even if another is null. */
    private static Kernel createJunction(long decisiveValue) {
        return (call, page) -> {
            boolean[] isDecided = new boolean[page.rowCount];
            boolean[] isUnknown = new boolean[page.rowCount];
            for (Expression argument : call.arguments()) {
                page.evaluation.runPage(() -> {
                    CellBlock block = argument.evaluate(page);
                    for (int row = 0; row < page.rowCount; row++) {
                        int valueCount = block.getValueCount(row);
                        isDecided[row] |= valueCount == 1 && block.numbers[block.getStart(row)] == decisiveValue;
                        isUnknown[row] |= valueCount != 1;
                        if (valueCount > 1) {
                            page.evaluation.recordFailure(call.location(), Kernel.MULTIPLE_VALUES_REASON);
                        }
                    }
                });
            }
            return CellBlock.ofCells(
                    DataType.BOOLEAN,
                    page.rowCount,
                    page.evaluation,
                    row -> isUnknown[row] && !isDecided[row]
                            ? null
                            : (Object) (isDecided[row] == (decisiveValue == 1)));
        };
    }

    /** The call of a constant list has it as one cell. */
    private static Expression bindList(Invocation invocation) {
        Expression operand = invocation.arguments().getFirst();
        DataType type = invocation.findCommonType();
        List<Expression> candidates = invocation.arguments().subList(1, invocation.getCount());
        if (type == DataType.UNSIGNED_LONG
                || candidates.stream().anyMatch(candidate -> Literal.findValue(candidate) == null)) {
            Expression cachedOperand = Variable.cacheExpression(operand);
            return Functions.bind(invocation.derive(
                    "or",
                    candidates.stream()
                            .map(candidate -> Functions.bind(invocation.derive("==", cachedOperand, candidate)))
                            .toArray(Expression[]::new)));
        }
        List<Expression> arguments = invocation.castAll(type).arguments();
        Set<Object> values = arguments.stream()
                .skip(1)
                .map(Literal::findValue)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        return bindWithConstants(
                invocation,
                arguments.getFirst(),
                new Literal(type, Cells.ofValues(List.copyOf(values))),
                Kernel.ofValues(cells -> values.contains(cells[0])));
    }

    /** {@link IndexFilter} reads {@code constants}; the kernel sees only the operand. */
    private static Expression bindWithConstants(
            Invocation invocation, Expression operand, Literal constants, Kernel kernel) {
        return invocation
                .withArguments(List.of(operand, constants))
                .bind(
                        DataType.BOOLEAN,
                        (call, page) -> kernel.evaluate(
                                new Call(
                                        call.name(),
                                        call.type(),
                                        List.of(operand),
                                        kernel,
                                        call.location(),
                                        call.depth()),
                                page));
    }

    private static Expression bindPattern(Invocation invocation, Function<String, Automaton> compiler) {
        String pattern = invocation.requireString(1);
        Evaluation evaluation = invocation.environment().evaluation();
        Automaton automaton = invocation.location().compileArgument(() -> compiler.apply(pattern));
        long tableBytes = 4L * automaton.getNumStates() * automaton.getStartPoints().length;
        evaluation.reserveRetainedBytes(tableBytes + automaton.ramBytesUsed());
        evaluation.checkActive(64 * tableBytes);
        CharacterRunAutomaton matcher = new CharacterRunAutomaton(automaton);
        return invocation
                .castAll(DataType.KEYWORD)
                .bindValues(DataType.BOOLEAN, values -> matcher.run((String) values[0]));
    }

    private static Expression bindAddressBlocks(Invocation invocation) {
        invocation.requireCount(2, Integer.MAX_VALUE);
        List<String> blocks = IntStream.range(1, invocation.getCount())
                .mapToObj(invocation::requireString)
                .toList();
        List<AddressBlock> ranges = invocation
                .location()
                .compileArgument(() -> blocks.stream().map(AddressBlock::parse).toList());
        return bindWithConstants(
                invocation,
                invocation.castArgument(0, DataType.IP),
                new Literal(DataType.KEYWORD, Cells.ofValues(blocks)),
                Kernel.ofValues(values -> ranges.stream().anyMatch(range -> range.contains((String) values[0]))));
    }

    private record AddressBlock(String first, String last) {
        static AddressBlock parse(String text) {
            String[] parts = text.split("/", 2);
            int addressBits = text.contains(":") ? 128 : 32;
            int hostBits = parts.length == 1 ? 0 : addressBits - Integer.parseUnsignedInt(parts[1]);
            if (hostBits < 0 || hostBits > addressBits) {
                throw new IllegalArgumentException("the prefix of [" + text + "] exceeds " + addressBits + " bits");
            }
            BigInteger address = new BigInteger((String) Casts.parseText(parts[0], DataType.IP), 16);
            BigInteger mask = BigInteger.ONE.shiftLeft(hostBits).subtract(BigInteger.ONE);
            return new AddressBlock("%032x".formatted(address.andNot(mask)), "%032x".formatted(address.or(mask)));
        }

        boolean contains(String address) {
            return address.compareTo(first) >= 0 && address.compareTo(last) <= 0;
        }
    }
}
