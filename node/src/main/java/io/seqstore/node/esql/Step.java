package io.seqstore.node.esql;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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

    /** @param input null counts the rows of a group */
    record Aggregate(
            @Nullable Expression input,
            @Nullable Expression condition,
            Variable output,
            Supplier<AggregateState> stateFactory,
            Location location) {
        boolean isRowCount() {
            return input == null;
        }
    }

    /** Each of {@code keys} has at most one value per row. Afterwards they hold the keys of the groups. */
    record Stats(List<Variable> keys, List<Aggregate> aggregates) implements Step {
        @Override
        public List<Expression> listInputs() {
            return Stream.concat(
                            keys.stream(),
                            aggregates.stream()
                                    .flatMap(aggregate -> Stream.of(aggregate.input, aggregate.condition))
                                    .filter(Objects::nonNull))
                    .toList();
        }

        boolean countsOnlyRows() {
            return aggregates.stream().allMatch(Aggregate::isRowCount);
        }
    }
}
