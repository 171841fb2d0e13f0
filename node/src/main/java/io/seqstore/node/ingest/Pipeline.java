package io.seqstore.node.ingest;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.search.json.JsonFields;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A list of processors with their failure handlers. Thread-safe. */
public final class Pipeline {
    public static final EntryType<JsonNode> ENTRIES = new EntryType<>("ingest_pipeline", JsonNode.class);

    /** Keyed by identity: a definition lives as long as some metadata version holds its entry. */
    private static final LoadingCache<JsonNode, Pipeline> COMPILED =
            Caffeine.newBuilder().weakKeys().build(Pipeline::new);

    private static final Duration FOREACH_CPU_LIMIT = Duration.ofSeconds(2);

    private record Step(
            String type,
            @Nullable String tag,
            Predicate<IngestDocument> condition,
            Consumer<IngestDocument> processor,
            boolean ignoresFailure,
            List<Step> handlers) {}

    private static final String NAME_FIELD = "pipeline";

    /**
     * @param pipelineName null if a processor has removed {@code _ingest.pipeline}
     * @param isUnavailable whether an {@link UnavailablePipelineException} caused it
     */
    private record Failure(Step step, @Nullable String pipelineName, String reason, boolean isUnavailable) {
        StoreException createError(String description) {
            return isUnavailable
                    ? new UnavailablePipelineException(description)
                    : StoreException.ofIllegalArgument(description);
        }
    }

    /** Passes a failure through a {@code pipeline} processor, whose handlers see the processor that failed. */
    private static final class CalledPipelineException extends RuntimeException {
        final transient Failure failure;

        CalledPipelineException(Failure failure) {
            super(null, null, false, false);
            this.failure = failure;
        }
    }

    private final List<Step> steps;
    private final List<Step> handlers;

    /** Compiles {@code definition}, or throws a status 400 error. */
    public Pipeline(JsonNode definition) {
        JsonFields fields = new JsonFields("pipeline", definition);
        fields.ignoreKeys("description", "version", "_meta", "deprecated");
        steps = compileSteps(fields.requireNode("processors"));
        handlers = compileSteps(fields.getNode("on_failure"));
        fields.rejectUnreadKeys();
    }

    /** As the constructor, but also refuses what a pipeline stored by release 0.4.0 can have without effect. */
    public static Pipeline compileNewDefinition(JsonNode definition) {
        Pipeline pipeline = new Pipeline(definition);
        rejectIneffectiveOptions(definition);
        return pipeline;
    }

    private static void rejectIneffectiveOptions(JsonNode options) {
        if (options.get("on_failure") instanceof ArrayNode handlers && handlers.isEmpty()) {
            throw JsonFields.createError("[on_failure] must have at least one processor");
        }
        for (String key : List.of("processors", "processor", "on_failure")) {
            for (JsonNode step : JsonFields.toElements(options.get(key))) {
                step.forEach(Pipeline::rejectIneffectiveOptions);
                if (step.has("script")) {
                    Processors.rejectUnsupportedMetadata(step.get("script"));
                }
            }
        }
    }

    /** Throws a status 400 error if no pipeline can be stored under {@code name}. */
    public static void validateName(String name) {
        if (name.isEmpty()
                || name.startsWith("_")
                || name.length() > IndexNames.MAX_NAME_BYTES
                || name.contains("*")
                || name.contains(",")) {
            throw StoreException.ofIllegalArgument("pipeline id [" + name + "] must have 1 to "
                    + IndexNames.MAX_NAME_BYTES + " characters, and must not start with '_' or contain ',' or '*'");
        }
    }

    /** Returns the stored and built-in names. */
    public static SortedSet<String> listNames(ClusterMetadata metadata) {
        SortedSet<String> names = new TreeSet<>();
        metadata.getEntries(ENTRIES.getKind()).forEach(entry -> names.add(entry.name()));
        if (isBuiltIn(metadata, LogsPipeline.NAME)) {
            names.add(LogsPipeline.NAME);
        }
        return names;
    }

    /** Unlike {@link #findDefinition}, it parses nothing. */
    public static boolean exists(ClusterMetadata metadata, String name) {
        return metadata.findEntry(ENTRIES.getKind(), name) != null || isBuiltIn(metadata, name);
    }

    public static @Nullable JsonNode findDefinition(ClusterMetadata metadata, String name) {
        JsonNode stored = ENTRIES.findValue(metadata, name);
        return stored == null && isBuiltIn(metadata, name) ? LogsPipeline.DEFINITION : stored;
    }

    private static boolean isBuiltIn(ClusterMetadata metadata, String name) {
        return name.equals(LogsPipeline.NAME) && FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0);
    }

    public static @Nullable Pipeline findPipeline(ClusterMetadata metadata, String name) {
        JsonNode definition = findDefinition(metadata, name);
        try {
            return definition == null ? null : COMPILED.get(definition);
        } catch (StoreException failure) {
            throw new UnavailablePipelineException(
                    "pipeline with id [" + name + "] is invalid: " + failure.getReason());
        }
    }

    public static StoreException createMissingError(String name) {
        return new UnavailablePipelineException("pipeline with id [" + name + "] does not exist");
    }

    /**
     * Changes or drops {@code document}. Throws a status 400 error for a failure that no handler takes, or a retryable error, which no
     * handler sees. Requires a platform thread; see {@link CpuBudget}.
     */
    public void processDocument(String name, IngestDocument document) {
        Failure failure = runNamed(name, document);
        if (failure != null) {
            throw failure.createError("processor [" + failure.step.type + "]"
                    + (failure.step.tag == null ? "" : " with tag [" + failure.step.tag + "]")
                    + (name.equals(failure.pipelineName) ? "" : " of pipeline [" + failure.pipelineName + "]")
                    + " failed: " + failure.reason);
        }
    }

    /** Runs this pipeline for a {@code pipeline} processor. */
    void runCalled(String name, IngestDocument document) {
        Failure failure = runNamed(name, document);
        if (failure != null) {
            throw new CalledPipelineException(failure);
        }
    }

    private @Nullable Failure runNamed(String name, IngestDocument document) {
        return runWithIngestFields(
                Json.MAPPER.createObjectNode().put(NAME_FIELD, name),
                document,
                () -> handleFailure(runSteps(steps, document), handlers, document));
    }

    /** Returns the failure that ended the steps, if any. */
    private static @Nullable Failure runSteps(List<Step> steps, IngestDocument document) {
        for (Step step : steps) {
            try {
                if (!document.isDropped() && step.condition.test(document)) {
                    document.deductReplacedBytes();
                    step.processor.accept(document);
                }
            } catch (RuntimeException | StackOverflowError e) {
                // Libraries report an unusual value by any type of exception.
                if (e instanceof StoreException known && known.isRetryable()) {
                    throw known;
                }
                Failure failure = e instanceof CalledPipelineException called
                        ? called.failure
                        : new Failure(
                                step,
                                getIngestFields(document).path(NAME_FIELD).textValue(),
                                e instanceof StoreException known ? known.getReason() : e.toString(),
                                e instanceof UnavailablePipelineException);
                Failure unhandled = step.ignoresFailure ? null : handleFailure(failure, step.handlers, document);
                if (unhandled != null) {
                    return unhandled;
                }
            }
        }
        return null;
    }

    private static @Nullable Failure handleFailure(
            @Nullable Failure failure, List<Step> handlers, IngestDocument document) {
        if (failure == null || handlers.isEmpty()) {
            return failure;
        }
        ObjectNode description = Json.MAPPER
                .createObjectNode()
                .put("on_failure_message", failure.reason)
                .put("on_failure_processor_type", failure.step.type)
                .put("on_failure_processor_tag", failure.step.tag)
                .put("on_failure_pipeline", failure.pipelineName);
        return runWithIngestFields(description, document, () -> runSteps(handlers, document));
    }

    /** Sets members of {@code _ingest} while {@code action} runs. Afterward, {@code fields} has the values that it left. */
    private static @Nullable Failure runWithIngestFields(
            ObjectNode fields, IngestDocument document, Supplier<@Nullable Failure> action) {
        ObjectNode previous = Json.MAPPER.createObjectNode();
        fields.forEachEntry((name, value) -> {
            JsonNode replaced = getIngestFields(document).replace(name, value);
            if (replaced != null) {
                previous.set(name, replaced);
            }
        });
        Failure failure = action.get();
        fields.properties()
                .forEach(field -> field.setValue(
                        requireNonNullElse(getIngestFields(document).remove(field.getKey()), fields.nullNode())));
        getIngestFields(document).setAll(previous);
        return failure;
    }

    private static ObjectNode getIngestFields(IngestDocument document) {
        ObjectNode metadata = document.getMetadata();
        return metadata.get("_ingest") instanceof ObjectNode fields ? fields : metadata.putObject("_ingest");
    }

    /** The processor sees each element as {@code _ingest._value}, and the name of a member as {@code _ingest._key}. */
    static Consumer<IngestDocument> compileForEach(JsonFields options) {
        FieldPath path = FieldPath.parse(options.requireString("field"));
        List<Step> body = List.of(compileStep(options.requireNode("processor")));
        return Processors.compileReader(options, (value, document) -> {
            if (!value.isContainerNode()) {
                throw StoreException.ofIllegalArgument("field [" + path.text() + "] is not an array or an object");
            }
            List<String> keys = value.propertyStream().map(Map.Entry::getKey).toList();
            List<JsonNode> elements = value.valueStream().toList();
            JsonNode results = value.isArray() ? Json.MAPPER.createArrayNode() : Json.MAPPER.createObjectNode();
            CpuBudget budget = new CpuBudget(FOREACH_CPU_LIMIT);
            document.runWithDetachedValue(results, () -> {
                for (int index = 0; index < elements.size(); index++) {
                    if (budget.isExhausted()) {
                        throw StoreException.ofIllegalArgument(
                                "[foreach] was interrupted after " + FOREACH_CPU_LIMIT.toMillis() + " ms of CPU time");
                    }
                    ObjectNode fields = Json.MAPPER.createObjectNode().set("_value", elements.get(index));
                    if (!keys.isEmpty()) {
                        fields.put("_key", keys.get(index));
                    }
                    Failure failure = runWithIngestFields(fields, document, () -> runSteps(body, document));
                    if (failure != null) {
                        throw failure.createError(failure.reason);
                    }
                    if (results instanceof ArrayNode array) {
                        array.add(fields.get("_value"));
                    } else if (!fields.path("_key").asText("").isEmpty()) {
                        ((ObjectNode) results).set(fields.get("_key").asText(), fields.get("_value"));
                    }
                }
            });
            document.attachValue(path, results);
        });
    }

    static Consumer<IngestDocument> compileCall(JsonFields options) {
        String nameText = options.requireString("name");
        Function<IngestDocument, String> nameTemplate = Template.compileText(nameText);
        boolean ignoresMissing = options.getBoolean("ignore_missing_pipeline", false);
        return document -> {
            String name = nameTemplate.apply(document);
            Pipeline pipeline = document.getEnvironment().localPipelines().apply(name);
            if (pipeline == null && ignoresMissing) {
                return;
            }
            pipeline = pipeline != null
                    ? pipeline
                    : document.getEnvironment().confirmedPipelines().apply(name);
            if (pipeline == null) {
                validateName(name);
                StoreException failure = createMissingError(name);
                // A name that comes from the document is that document's fault.
                throw nameText.contains("{{") ? StoreException.ofIllegalArgument(failure.getReason()) : failure;
            }
            document.callPipeline(name, pipeline);
        };
    }

    private static List<Step> compileSteps(@Nullable JsonNode definitions) {
        return JsonFields.toElements(definitions).stream()
                .map(Pipeline::compileStep)
                .toList();
    }

    private static Step compileStep(JsonNode definition) {
        Map.Entry<String, JsonNode> entry = JsonFields.getOnlyEntry("processor", definition);
        JsonFields options = new JsonFields(entry.getKey(), entry.getValue());
        options.ignoreKeys("description");
        Step step;
        try {
            step = new Step(
                    entry.getKey(),
                    options.getString("tag"),
                    Processors.compileCondition(options.getNode("if")),
                    Processors.compileProcessor(entry.getKey(), options),
                    options.getBoolean("ignore_failure", false),
                    compileSteps(options.getNode("on_failure")));
        } catch (IllegalArgumentException | DateTimeException e) {
            throw StoreException.ofIllegalArgument("processor [" + entry.getKey() + "] is invalid: " + e.getMessage());
        }
        options.rejectUnreadKeys();
        return step;
    }
}
