package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Set;

/** The {@code kv} processor. A key that already has a value becomes an array. Thread-safe. */
final class KeyValueSplitter {
    private final BoundedRegex pairSeparator;
    private final BoundedRegex valueSeparator;
    private final String pathPrefix;
    private final int keyPrefixLength;
    private final Set<String> includedKeys;
    private final Set<String> excludedKeys;
    private final String keyPadding;
    private final String valuePadding;
    private final boolean stripsBrackets;

    KeyValueSplitter(JsonFields options) {
        pairSeparator = new BoundedRegex(options.requireString("field_split"));
        valueSeparator = new BoundedRegex(options.requireString("value_split"));
        String targetField = options.getString("target_field");
        pathPrefix =
                (targetField == null ? FieldPath.SOURCE_PREFIX : targetField + ".") + options.getString("prefix", "");
        keyPrefixLength = pathPrefix.length() - pathPrefix.lastIndexOf('.') - 1;
        includedKeys = Set.copyOf(options.getStrings("include_keys"));
        excludedKeys = Set.copyOf(options.getStrings("exclude_keys"));
        keyPadding = options.getString("trim_key", "");
        valuePadding = options.getString("trim_value", "");
        stripsBrackets = options.getBoolean("strip_brackets", false);
    }

    void extractFields(String text, IngestDocument document) {
        List<String> pairs = pairSeparator.splitText(text, Integer.MAX_VALUE, document::reserveScratchMemory);
        while (pairs.size() > 1 && pairs.getLast().isEmpty()) {
            pairs.removeLast();
        }
        for (String pair : pairs) {
            List<String> parts = valueSeparator.splitText(pair, 2, document::reserveScratchMemory);
            if (parts.size() != 2) {
                throw StoreException.ofIllegalArgument("a pair of the field's value does not contain [value_split]");
            }
            String key = removePadding(parts.getFirst(), keyPadding);
            if ((includedKeys.isEmpty() || includedKeys.contains(key)) && !excludedKeys.contains(key)) {
                // Each new key repeats the prefix.
                document.addBytes(keyPrefixLength);
                FieldPath path = FieldPath.parse(pathPrefix + key);
                TextNode value = TextNode.valueOf(removePadding(removeBrackets(parts.getLast()), valuePadding));
                if (document.findValue(path).isMissingNode()) {
                    document.setValue(path, value);
                } else {
                    Processors.appendValue(document, path, value, true);
                }
            }
        }
    }

    private String removeBrackets(String text) {
        if (!stripsBrackets || text.isEmpty()) {
            return text;
        }
        int start = "([<\"'".indexOf(text.charAt(0)) < 0 ? 0 : 1;
        int end = text.length() - (")]>\"'".indexOf(text.charAt(text.length() - 1)) < 0 ? 0 : 1);
        return text.substring(start, Math.max(start, end));
    }

    private static String removePadding(String text, String characters) {
        int start = 0;
        int end = text.length();
        while (start < end && characters.indexOf(text.charAt(start)) >= 0) {
            start++;
        }
        while (start < end && characters.indexOf(text.charAt(end - 1)) >= 0) {
            end--;
        }
        return text.substring(start, end);
    }
}
