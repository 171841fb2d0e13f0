package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.settings.Setting;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a write but its source: a bulk action line, or the URL of a single write. Items may share one.
 *
 * @param action the action as requested; {@code item} says {@code CREATE} whenever the id is generated
 * @param failure why the options are invalid, in which case {@code item} holds only the id
 * @param isIdDerived whether a pipeline has set the id, which other documents can then share
 */
record WriteHeader(
        WriteAction action,
        WriteTarget target,
        WriteItem item,
        @Nullable StoreException failure,
        boolean isIdDerived) {
    static final int MAX_ID_BYTES = 512;
    static final List<String> OPTION_NAMES = List.of(
            "routing",
            "if_seq_no",
            "if_primary_term",
            "version",
            "version_type",
            "pipeline",
            "require_alias",
            "require_data_stream");

    WriteHeader(WriteAction action, WriteTarget target, WriteItem item, @Nullable StoreException failure) {
        this(action, target, item, failure, /* isIdDerived= */ false);
    }

    /** @param options returns the text of one of {@link #OPTION_NAMES}, or null */
    static WriteItem parseItem(WriteAction action, @Nullable String id, Function<String, @Nullable String> options) {
        String routing = parseRouting(options.apply("routing"));
        long ifSeqNo = parseNumber(options, "if_seq_no", Operation.NO_SEQ_NO);
        long ifPrimaryTerm = parseNumber(options, "if_primary_term", 0);
        long version = parseNumber(options, "version", -1);
        VersionType versionType = parseVersionType(options.apply("version_type"));
        boolean isConditional = ifSeqNo != Operation.NO_SEQ_NO;
        boolean isExternal = versionType != VersionType.INTERNAL;
        checkOptions(
                isConditional == (ifPrimaryTerm > 0),
                "[if_seq_no] and a positive [if_primary_term] must be used together");
        checkOptions(
                isExternal == (version >= 0),
                "[version] and [version_type] external or external_gte must be used together");
        checkOptions(!(isExternal && isConditional), "[version] cannot be combined with [if_seq_no]");
        checkOptions(
                action != WriteAction.UPDATE || !isExternal, "an update does not support [version]; use [if_seq_no]");
        checkOptions(
                !(isExternal || isConditional) || (id != null && action != WriteAction.CREATE),
                "[version] and [if_seq_no] require an id and cannot be used to create");
        if (id == null) {
            checkOptions(action == WriteAction.INDEX || action == WriteAction.CREATE, "[_id] is missing");
            return WriteItem.of(WriteAction.CREATE, null, routing);
        }
        validateKey("_id", id);
        return new WriteItem(action, id, routing, ifSeqNo, ifPrimaryTerm, versionType, Math.max(version, 0));
    }

    /** An empty routing is the same as none. */
    static @Nullable String parseRouting(@Nullable String routing) {
        if (routing == null || routing.isEmpty()) {
            return null;
        }
        validateKey("routing", routing);
        return routing;
    }

    static void validateKey(String name, String key) {
        byte[] encoded = key.getBytes(UTF_8);
        if (encoded.length == 0 || encoded.length > MAX_ID_BYTES) {
            throw createValidationError(
                    "[" + name + "] must have 1 to " + MAX_ID_BYTES + " bytes, but has " + encoded.length);
        }
        if (!new String(encoded, UTF_8).equals(key)) {
            throw createValidationError("[" + name + "] contains an unpaired surrogate");
        }
    }

    static StoreException createValidationError(String reason) {
        return new StoreException(400, "action_request_validation_exception", reason);
    }

    WriteHeader withId(String id) {
        return new WriteHeader(action, target, renameItem(action, id, item.routing()), failure);
    }

    /** Returns this header with the keys that a pipeline has set. */
    WriteHeader withKeys(WriteAction itemAction, @Nullable String id, @Nullable String routing) {
        return new WriteHeader(
                action,
                target,
                renameItem(itemAction, id, routing),
                failure,
                isIdDerived || !Objects.equals(id, item.id()));
    }

    WriteHeader withTarget(WriteTarget newTarget) {
        return new WriteHeader(action, newTarget, item, null, isIdDerived);
    }

    private WriteItem renameItem(WriteAction itemAction, @Nullable String id, @Nullable String routing) {
        return new WriteItem(
                itemAction, id, routing, item.ifSeqNo(), item.ifPrimaryTerm(), item.versionType(), item.version());
    }

    private static void checkOptions(boolean isValid, String reason) {
        if (!isValid) {
            throw createValidationError(reason);
        }
    }

    private static VersionType parseVersionType(@Nullable String text) {
        return switch (requireNonNullElse(text, "internal")) {
            case "internal" -> VersionType.INTERNAL;
            case "external", "external_gt" -> VersionType.EXTERNAL;
            case "external_gte" -> VersionType.EXTERNAL_GTE;
            default -> throw createValidationError("unknown [version_type] [" + text + "]");
        };
    }

    private static long parseNumber(Function<String, @Nullable String> options, String name, long defaultValue) {
        String text = options.apply(name);
        if (text == null) {
            return defaultValue;
        }
        long value = new Setting<>(name, "", Long::parseLong).parseValue(text);
        checkOptions(value >= 0, "[" + name + "] must not be negative, but is " + value);
        return value;
    }
}
