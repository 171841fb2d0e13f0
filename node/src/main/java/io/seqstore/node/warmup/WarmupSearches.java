package io.seqstore.node.warmup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.Json;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The searches of log dashboards, on the fields and values of one document. */
final class WarmupSearches {
    /** Aggregations read only this many of the latest operations, so that their cost does not grow with the shard. */
    private static final long RECENT_OPERATION_COUNT = 500_000;

    /** Longer keywords may be stored as hashes, whose terms an aggregation would first restore. */
    private static final int MAX_LABEL_LENGTH = 12;

    private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\w+)");
    private static final String RECENT = "{'range':{'_seq_no':{'gte':$seqNo}}}";
    private static final String SINCE = RECENT + ",{'range':{$date:{'lte':$dateValue}}}";
    private static final String HISTOGRAM =
            "{'date_histogram':{'field':$date,'fixed_interval':'1m','min_doc_count':1}}";

    /** JSON with single quotes. A template is omitted if the document has no field for one of its placeholders. */
    private static final List<String> TEMPLATES = List.of(
            "{'query':{'term':{$keyword:$keywordValue}}}",
            "{'query':{'match':{$text:$word}}}",
            "{'query':{'match_phrase':{$text:$phrase}}}",
            "{'size':500,'sort':[{$date:'desc'}]}",
            "{'size':100,'sort':[{$date:'desc'}],'highlight':{'fields':{$text:{}}},'query':{'bool':{'filter':[" + SINCE
                    + ",{'simple_query_string':{'query':$word,'fields':[$text]}}]}}}",
            "{'size':0,'track_total_hits':true,'query':{'bool':{'filter':[" + SINCE + "]}},'aggs':{'time':" + HISTOGRAM
                    + "}}",
            "{'size':0,'track_total_hits':true,'query':{'bool':{'filter':[" + RECENT
                    + ",{'match':{$label:$labelValue}}]}},'aggs':{'groups':{'terms':{'field':$label}}}}",
            "{'size':0,'query':{'bool':{'filter':[" + SINCE
                    + ",{'match':{$text:$word}}]}},'aggs':{'groups':{'terms':{'field':$label}," + "'aggs':{'time':"
                    + HISTOGRAM + ",'mean':{'avg':{'field':$number}}}}}}");

    private record Value(FieldMapping field, String text) {}

    private WarmupSearches() {}

    /** Returns the search whose first hit {@link #createSearches} needs. */
    static ObjectNode createSampleSearch() throws JsonProcessingException {
        return fillTemplate("{'size':1,'fields':['*'],'sort':[{'_seq_no':'desc'}]}", Map.of())
                .orElseThrow();
    }

    static List<ObjectNode> createSearches(
            MappedFields catalog, JsonNode sampleHit, long stableSeqNo, RandomGenerator random)
            throws JsonProcessingException {
        List<Value> values = new ArrayList<>();
        for (Map.Entry<String, JsonNode> entry : sampleHit.path("fields").properties()) {
            catalog.getVariants(entry.getKey()).stream()
                    .limit(1)
                    .filter(FieldMapping::isSearchable)
                    .forEach(field ->
                            values.add(new Value(field, entry.getValue().path(0).asText())));
        }
        Map<String, Predicate<Value>> selectors = Map.of(
                "text", value -> value.field.kind() == FieldKind.TEXT,
                "keyword", value -> value.field.kind() == FieldKind.KEYWORD,
                "label",
                        value -> value.field.kind() == FieldKind.KEYWORD
                                && value.field.isAggregatable()
                                && value.text.length() <= MAX_LABEL_LENGTH,
                "date", value -> value.field.isTimestamp() && value.field.isAggregatable(),
                "number", value -> value.field.kind().isNumber() && value.field.isAggregatable());
        Map<String, String> arguments = new HashMap<>();
        arguments.put("seqNo", Long.toString(stableSeqNo - RECENT_OPERATION_COUNT));
        selectors.forEach((name, selector) -> {
            List<Value> matches = values.stream().filter(selector).toList();
            if (!matches.isEmpty()) {
                // The longest text is the message.
                Value value = name.equals("text")
                        ? Collections.max(matches, Comparator.comparingInt(match -> match.text.length()))
                        : matches.get(random.nextInt(matches.size()));
                arguments.put(name, value.field.name());
                arguments.put(name + "Value", value.text);
            }
        });
        List<String> words = List.of(arguments.getOrDefault("textValue", "").split(" ", -1));
        int wordIndex = random.nextInt(words.size());
        arguments.put("word", words.get(wordIndex));
        arguments.put("phrase", String.join(" ", words.subList(wordIndex, Math.min(wordIndex + 2, words.size()))));

        List<ObjectNode> bodies = new ArrayList<>();
        for (String template : TEMPLATES) {
            fillTemplate(template, arguments).ifPresent(bodies::add);
        }
        return bodies;
    }

    private static Optional<ObjectNode> fillTemplate(String template, Map<String, String> arguments)
            throws JsonProcessingException {
        Matcher matcher = PLACEHOLDER.matcher(template.replace('\'', '"'));
        if (!matcher.results().allMatch(match -> arguments.containsKey(match.group(1)))) {
            return Optional.empty();
        }
        String json = matcher.replaceAll(match -> Matcher.quoteReplacement(
                TextNode.valueOf(arguments.get(match.group(1))).toString()));
        return Optional.of((ObjectNode) Json.MAPPER.readTree(json));
    }
}
