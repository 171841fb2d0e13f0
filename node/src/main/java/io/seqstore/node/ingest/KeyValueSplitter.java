package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** The {@code kv} processor. A key that already has a value becomes an array. Thread-safe. */
final class KeyValueSplitter {
    private static final Pattern ESCAPE_OR_RANGE = Pattern.compile("\\\\|[a-z]-[a-z]|[A-Z]-[A-Z]|\\d-\\d");
    private static final Pattern HYPHEN_BETWEEN_SYMBOLS = Pattern.compile("(?<=[\\p{Punct} &&[^\\\\}]])-(?!\\\\)");

    private final Separator pairSeparator;
    private final Separator valueSeparator;
    private final Function<IngestDocument, String> targetField;
    private final String keyPrefix;
    private final @Nullable Set<String> includedKeys;
    private final Set<String> excludedKeys;
    private final @Nullable JavaRegex keyPadding;
    private final @Nullable JavaRegex valuePadding;
    private final boolean stripsBrackets;

    KeyValueSplitter(JsonFields options) {
        pairSeparator = new Separator(options.requireString("field_split"));
        valueSeparator = new Separator(options.requireString("value_split"));
        targetField = Template.compilePathText(options.getString("target_field", ""));
        keyPrefix = options.getString("prefix", "");
        includedKeys = options.getNode("include_keys") == null ? null : Set.copyOf(options.getStrings("include_keys"));
        excludedKeys = Set.copyOf(options.getStrings("exclude_keys"));
        keyPadding = compilePadding(options.getString("trim_key", ""));
        valuePadding = compilePadding(options.getString("trim_value", ""));
        stripsBrackets = options.getBoolean("strip_brackets", false);
    }

    /**
     * {@code characters} is the content of a character class if it is valid as one and has an escape or a range of letters or digits.
     * Otherwise it is a list, as in release 0.4.0: as a class, {@code "-_} would remove all digits and capitals.
     */
    private static @Nullable JavaRegex compilePadding(String characters) {
        if (characters.isEmpty()) {
            return null;
        }
        String list = Pattern.quote(characters);
        String content = ESCAPE_OR_RANGE.matcher(characters).find()
                ? HYPHEN_BETWEEN_SYMBOLS.matcher(characters).replaceAll("\\\\-")
                : list;
        try {
            return new JavaRegex("[" + content + "]");
        } catch (PatternSyntaxException _) {
            return new JavaRegex("[" + list + "]");
        }
    }

    void extractFields(String text, IngestDocument document) {
        String target = targetField.apply(document);
        boolean isRoot = target.isEmpty() || target.equals(FieldPath.SOURCE_PREFIX);
        String pathPrefix = (isRoot ? FieldPath.SOURCE_PREFIX : target + ".") + keyPrefix;
        int keyPrefixLength = pathPrefix.length() - pathPrefix.lastIndexOf('.') - 1;
        Runnable stepListener = BoundedRegex.createCpuCheck();
        pairSeparator.splitText(text, 0, document::reserveScratchMemory).forEach(pair -> {
            stepListener.run();
            List<String> parts = valueSeparator.splitText(pair, 2, document::reserveScratchMemory);
            if (parts.size() != 2) {
                throw StoreException.ofIllegalArgument("a pair of the field's value does not contain [value_split]");
            }
            String key = removePadding(parts.getFirst(), keyPadding, stepListener);
            if ((includedKeys == null || includedKeys.contains(key)) && !excludedKeys.contains(key)) {
                // Each new key repeats the prefix.
                document.addBytes(keyPrefixLength);
                FieldPath path = FieldPath.parse(pathPrefix + key);
                TextNode value =
                        TextNode.valueOf(removePadding(removeBrackets(parts.getLast()), valuePadding, stepListener));
                if (document.findValue(path).isMissingNode()) {
                    document.setValue(path, value);
                } else {
                    Processors.appendValue(document, path, value, true);
                }
            }
        });
    }

    private String removeBrackets(String text) {
        if (!stripsBrackets || text.isEmpty()) {
            return text;
        }
        int start = "([<\"'".indexOf(text.charAt(0)) < 0 ? 0 : 1;
        int end = text.length() - (")]>\"'".indexOf(text.charAt(text.length() - 1)) < 0 ? 0 : 1);
        return text.substring(start, Math.max(start, end));
    }

    /** Tests one character at a time, because a search for {@code [ ]+$} is quadratic. */
    private static String removePadding(String text, @Nullable JavaRegex padding, Runnable stepListener) {
        if (padding == null) {
            return text;
        }
        Matcher matcher = padding.createMatcher(text, stepListener, _ -> {});
        int start = 0;
        int end = text.length();
        while (start < end
                && matcher.region(start, text.offsetByCodePoints(start, 1)).matches()) {
            start = matcher.regionEnd();
        }
        while (start < end
                && matcher.region(text.offsetByCodePoints(end, -1), end).matches()) {
            end = matcher.regionStart();
        }
        return text.substring(start, end);
    }
}
