package io.seqstore.node.esql;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command that changes which rows there are. The other commands only define and name {@link Variable}s. */
sealed interface Step {
    /** Returns the expressions that the step evaluates. */
    List<Expression> listInputs();

    record Filter(Expression condition) implements Step {
        @Override
        public List<Expression> listInputs() {
            return List.of(condition);
        }
    }

    /** Repeats each row for each of its values of {@code input}, which becomes {@code output}. */
    record Expansion(Expression input, Variable output, boolean isDistinct) implements Step {
        @Override
        public List<Expression> listInputs() {
            return List.of(input);
        }
    }

    record SortKey(Expression expression, boolean isDescending, boolean hasNullsFirst) {}

    /** Keeps the first {@code count} rows in the order of {@code keys}, and of their arrival. */
    record Limit(List<SortKey> keys, int count) implements Step {
        @Override
        public List<Expression> listInputs() {
            return keys.stream().map(SortKey::expression).toList();
        }
    }

    /** The values of {@code input} in the rows for which {@code condition} is true. Aggregates with equal ones share a state. */
    record Accumulation(Expression input, @Nullable Expression condition, AggregateState.Kind kind) {}

    /**
     * @param accumulation null counts the rows of a group
     * @param finisher returns the cell, or throws {@link ArithmeticException} if the type cannot hold it
     */
    record Aggregate(
            String name,
            @Nullable Accumulation accumulation,
            Function<AggregateState, @Nullable Object> finisher,
            Variable output,
            Location location) {}

    /** Each of {@code keys} has at most one value per row. Afterwards they hold the keys of the groups. */
    record Stats(List<Variable> keys, List<Aggregate> aggregates) implements Step {
        @Override
        public List<Expression> listInputs() {
            return Stream.concat(
                            keys.stream(),
                            listAccumulations().stream()
                                    .flatMap(accumulation -> Stream.of(accumulation.input, accumulation.condition))
                                    .filter(Objects::nonNull))
                    .toList();
        }

        List<Accumulation> listAccumulations() {
            return aggregates.stream()
                    .map(Aggregate::accumulation)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
        }

        boolean countsOnlyRows() {
            return aggregates.stream().allMatch(aggregate -> aggregate.accumulation == null);
        }
    }
}
