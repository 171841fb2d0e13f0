package io.seqstore.node.esql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.field.TermPatterns;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;

/**
 * Translates conditions into queries of the index. A condition on a row with several values is null, also if it is negated, so
 * negations move to the leaves, and each leaf excludes such documents.
 */
final class IndexFilter {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** Leaves room for the levels of alias filters and leaves within the limit of {@link QueryParser}. */
    private static final int MAX_DEPTH = 20;

    /** Each leaf has up to six clauses. Further leaves are evaluated on the rows. */
    private static final int MAX_LEAF_COUNT = Queries.MAX_CLAUSE_COUNT / 16;

    /** @param isExact false if the query can also match rows for which the condition is not true */
    private record Translation(JsonNode query, boolean isExact) {}

    private record Visit(Variable variable, boolean isNegated, int depth) {}

    /** All of these match every row that passes the conditions. */
    final ArrayNode queries = NODES.arrayNode();

    /** What remains to be evaluated on the matches. */
    final List<Step> remainingFilters = new ArrayList<>();

    /** The visits that reached no leaf. Variables are shared, so the paths to {@link #MAX_DEPTH} can be exponentially many. */
    private final Set<Visit> leaflessVisits = new HashSet<>();

    private int leafCount;

    void addCondition(Expression condition) {
        if (condition instanceof Call call && call.name().equals("and")) {
            call.arguments().forEach(this::addCondition);
            return;
        }
        Translation translation = translateCondition(condition, false, 0);
        if (translation != null) {
            queries.add(translation.query);
        }
        if (translation == null || !translation.isExact) {
            remainingFilters.add(new Step.Filter(condition));
        }
    }

    /** Returns null if the index cannot narrow the rows. */
    private @Nullable Translation translateCondition(Expression condition, boolean isNegated, int depth) {
        if (!(condition instanceof Variable variable) || variable.definition == null) {
            return translateExpression(condition, isNegated, depth);
        }
        Visit visit = new Visit(variable, isNegated, depth);
        if (leaflessVisits.contains(visit)) {
            return null;
        }
        int previousLeafCount = leafCount;
        Translation translation = translateExpression(variable.definition, isNegated, depth);
        if (leafCount == previousLeafCount) {
            leaflessVisits.add(visit);
        }
        return translation;
    }

    private @Nullable Translation translateExpression(Expression expression, boolean isNegated, int depth) {
        if (depth > MAX_DEPTH || leafCount >= MAX_LEAF_COUNT) {
            return null;
        }
        if (expression instanceof Call call && call.name().equals("not")) {
            return translateCondition(call.arguments().getFirst(), !isNegated, depth);
        }
        if (expression instanceof Call call
                && (call.name().equals("and") || call.name().equals("or"))) {
            return translateJunction(call, isNegated, depth);
        }
        leafCount++;
        return switch (expression) {
            case Literal literal ->
                new Translation(
                        createQuery(
                                Objects.equals(literal.cell(), !isNegated) ? "match_all" : "match_none",
                                NODES.objectNode()),
                        true);
            case Variable variable
            when variable.query != null ->
                new Translation(isNegated ? combineQueries("must_not", variable.query) : variable.query, true);
            case Variable variable ->
                variable.field == null ? null : translateLeaf("==", variable.field, Literal.TRUE, isNegated);
            case Call call -> translateCall(call, isNegated);
        };
    }

    private @Nullable Translation translateJunction(Call call, boolean isNegated, int depth) {
        boolean requiresAll = call.name().equals("and") != isNegated;
        List<JsonNode> clauses = new ArrayList<>();
        boolean isExact = true;
        for (Expression argument : call.arguments()) {
            Translation translation = translateCondition(argument, isNegated, depth + 1);
            if (translation != null) {
                clauses.add(translation.query);
            } else if (!requiresAll) {
                return null;
            }
            isExact &= translation != null && translation.isExact;
        }
        return clauses.isEmpty()
                ? null
                : new Translation(
                        combineQueries(requiresAll ? "filter" : "should", clauses.toArray(JsonNode[]::new)), isExact);
    }

    private static @Nullable Translation translateCall(Call call, boolean isNegated) {
        Field first = Variable.findField(call.arguments().getFirst());
        Field last = Variable.findField(call.arguments().getLast());
        if (call.name().equals("is null")) {
            return first == null || first.indexedName().isEmpty() ? null : translateNullTest(first, isNegated);
        }
        if (call.arguments().size() != 2) {
            return null;
        }
        if (first != null && call.arguments().getLast() instanceof Literal literal) {
            return translateLeaf(call.name(), first, literal, isNegated);
        }
        String mirroredName = switch (call.name()) {
            case "==", "!=" -> call.name();
            case "<", "<=" -> call.name().replace('<', '>');
            case ">", ">=" -> call.name().replace('>', '<');
            default -> "";
        };
        return last != null && call.arguments().getFirst() instanceof Literal literal
                ? translateLeaf(mirroredName, last, literal, isNegated)
                : null;
    }

    private static Translation translateNullTest(Field field, boolean isNegated) {
        JsonNode hasValue = createFieldTest("has_value", field);
        JsonNode isPresent =
                field.hasExactIndex() ? hasValue : combineQueries("should", hasValue, createOmissionQuery(field));
        return new Translation(isNegated ? isPresent : combineQueries("must_not", isPresent), true);
    }

    private static @Nullable Translation translateLeaf(
            String operator, Field field, Literal literal, boolean isNegated) {
        if (operator.equals("!=")) {
            return translateLeaf("==", field, literal, !isNegated);
        }
        List<?> values = Cells.listValues(literal.cell());
        boolean isEquality = operator.equals("==") || operator.equals("in");
        boolean takesList = operator.equals("in") || operator.equals("cidr_match");
        if (values.isEmpty() || (values.size() > 1 && !takesList)) {
            return null;
        }
        if (field.name().equals(Field.ID) && isEquality && !isNegated) {
            return new Translation(createQuery("ids", NODES.objectNode().set("values", toJsonArray(literal))), true);
        }
        // The index tells -0.0 from 0.0, and takes no negative bound for an unsigned field.
        boolean isComparable = literal.type() == DataType.DOUBLE
                ? !values.contains(0.0)
                : field.type() != DataType.UNSIGNED_LONG || literal.type() == field.type();
        JsonNode query =
                field.indexedName().isEmpty() || !isComparable ? null : createMatchQuery(operator, field, literal);
        if (query == null) {
            return null;
        }
        ObjectNode bool = NODES.objectNode();
        bool.putArray("filter").add(isNegated ? createFieldTest("has_value", field) : query);
        ArrayNode exclusions = bool.putArray("must_not").add(createFieldTest("has_multiple_values", field));
        if (isNegated) {
            exclusions.add(query);
        }
        if (field.hasExactIndex()) {
            return new Translation(createQuery("bool", bool), true);
        }
        if (isEquality
                && !isNegated
                && values.stream()
                        .allMatch(value -> ((String) value).length()
                                <= Math.min(field.maxIndexedLength(), IndexWriter.MAX_TERM_LENGTH / 3))) {
            exclusions.add(createOmissionQuery(field));
            return new Translation(createQuery("bool", bool), true);
        }
        return new Translation(combineQueries("should", createQuery("bool", bool), createOmissionQuery(field)), false);
    }

    /** Returns the query for the documents with any value that passes the operator, or null if there is no such query. */
    private static @Nullable JsonNode createMatchQuery(String operator, Field field, Literal literal) {
        String name = field.indexedName();
        ArrayNode values = toJsonArray(literal);
        String text = values.get(0).asText();
        boolean fitsPattern = 2 * text.length() < TermPatterns.MAX_PATTERN_LENGTH;
        return switch (operator) {
            case "<" -> createRangeQuery(field, values.get(0), "lt");
            case "<=" -> createRangeQuery(field, values.get(0), "lte");
            case ">" -> createRangeQuery(field, values.get(0), "gt");
            case ">=" -> createRangeQuery(field, values.get(0), "gte");
            case "==" ->
                field.type().isDate()
                        ? createRangeQuery(field, values.get(0), "gte", "lte")
                        : createQuery("term", NODES.objectNode().set(name, values.get(0)));
            case "in", "cidr_match" ->
                field.type().isDate() || (field.type() == DataType.IP && values.size() > 16)
                        ? null
                        : createQuery("terms", NODES.objectNode().set(name, values));
            case "like" -> createQuery("wildcard", NODES.objectNode().put(name, text));
            case "rlike" -> createQuery("regexp", NODES.objectNode().put(name, text));
            case "starts_with" ->
                fitsPattern ? createQuery("prefix", NODES.objectNode().put(name, text)) : null;
            case "ends_with" ->
                fitsPattern
                        ? createQuery("wildcard", NODES.objectNode().put(name, "*" + TermPatterns.escapeWildcard(text)))
                        : null;
            default -> null;
        };
    }

    private static JsonNode createRangeQuery(Field field, JsonNode value, String... boundNames) {
        ObjectNode bounds = NODES.objectNode();
        for (String boundName : boundNames) {
            bounds.set(boundName, value);
        }
        if (field.type().isDate()) {
            bounds.put("format", "strict_date_optional_time_nanos");
        }
        return createQuery("range", NODES.objectNode().set(field.indexedName(), bounds));
    }

    /** Matches the documents with a value that the keyword of a text field lacks. */
    private static JsonNode createOmissionQuery(Field field) {
        return createQuery("term", NODES.objectNode().put(MappedFields.IGNORED.name(), field.indexedName()));
    }

    private static JsonNode createFieldTest(String type, Field field) {
        return createQuery(type, NODES.objectNode().put("field", field.indexedName()));
    }

    private static JsonNode combineQueries(String occurrence, JsonNode... clauses) {
        return createQuery(
                "bool", NODES.objectNode().set(occurrence, NODES.arrayNode().addAll(List.of(clauses))));
    }

    private static JsonNode createQuery(String type, JsonNode body) {
        return NODES.objectNode().set(type, body);
    }

    private static ArrayNode toJsonArray(Literal literal) {
        return NODES.arrayNode()
                .addAll(Cells.listValues(literal.cell()).stream()
                        .map(value -> toJson(literal.type(), value))
                        .toList());
    }

    /** A date has all digits, so that no bound is rounded. */
    static JsonNode toJson(DataType type, Object value) {
        if (type.isDate()) {
            return NODES.textNode(DateFormat.forPattern(
                            type == DataType.DATE ? "uuuu-MM-dd'T'HH:mm:ss.SSSX" : "uuuu-MM-dd'T'HH:mm:ss.SSSSSSSSSX")
                    .format(type.toInstant((Long) value), ZoneOffset.UTC));
        }
        return switch (type.formatValue(value)) {
            case Long number -> NODES.numberNode(number);
            case Double number -> NODES.numberNode(number);
            case BigInteger number -> NODES.numberNode(number);
            case Boolean flag -> NODES.booleanNode(flag);
            case Object text -> NODES.textNode(text.toString());
        };
    }
}
