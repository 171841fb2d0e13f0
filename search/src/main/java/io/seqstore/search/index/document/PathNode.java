package io.seqstore.search.index.document;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldMapping;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A member name within its parent object, with its resolved mapping and the names that last followed it. */
final class PathNode {
    enum Role {
        /** A mapped leaf field. */
        EXPLICIT,
        /** Unmapped: a scalar becomes a dynamic field. */
        DYNAMIC,
        /** Below a flattened field: a scalar is a keyword that needs no field of its own. */
        FLATTENED_KEY,
        /** A scalar is reported in {@code _ignored}; an object's members are resolved on their own. */
        OBJECT,
        /** Any value is reported in {@code _ignored}. */
        IGNORED,
        /** Any value is skipped, as the mapping asks. */
        SKIPPED
    }

    final String path;
    final boolean hasBlankName;
    final boolean isTimestamp;

    /** The path of the object that has the member, whose name can contain dots. */
    final String objectPath;

    /** Whether the node's values are those that any JSON reader finds at {@link #path}. */
    final boolean hasPlainPath;

    final Map<BytesRef, PathNode> children = new HashMap<>();

    final Map<ValueType, ValueIndexer.Fallback> fallbacks = new HashMap<>();

    /** The usual encoding of the name: quoted, and followed by a colon. */
    final byte[] key;

    final long firstKeyWord;
    final long firstKeyMask;
    final long secondKeyWord;
    final long secondKeyMask;

    /** The number of dynamic containers when {@link #role} was resolved. A further one can change it. */
    int containerCount = -1;

    Role role = Role.OBJECT;
    /** Whether no dynamic template applies to an object at this path. */
    boolean plainObject;

    /** What {@code _ignored} names for a refused value. */
    String ignoredPath;

    boolean hiddenByNesting;

    /** Whether an object at a prefix of {@link #path} is not indexed, so that a source can have further values at the path. */
    boolean hasUnindexedSpelling;

    /** The outermost container above this path that a dynamic template defines, and that is neither decided nor excluded. */
    @Nullable
    FieldMapping undecidedContainer;

    /** For the type of the path, if it has one. */
    @Nullable
    ValueEncoder encoder;

    String[] copyTargets = {};

    /** The flattened field of which this is a key. It receives the values too, also if the path has a type. */
    @Nullable
    String flattenedPath;

    @Nullable
    PathNode predictedChild;

    @Nullable
    PathNode predictedSibling;

    private @Nullable JsonScalar pathValue;

    PathNode(String objectPath, String path, String name, boolean hasPlainPath) {
        this.objectPath = objectPath;
        this.path = path;
        ignoredPath = path;
        this.hasPlainPath = hasPlainPath;
        hasBlankName = name.isBlank();
        isTimestamp = path.equals(FieldMapping.TIMESTAMP_NAME);
        byte[] escapedName = JsonStringEncoder.getInstance().quoteAsUTF8(name);
        key = ByteBuffer.allocate(escapedName.length + 3)
                .put((byte) '"')
                .put(escapedName)
                .put((byte) '"')
                .put((byte) ':')
                .array();
        byte[] words = Arrays.copyOf(key, 2 * Long.BYTES);
        firstKeyWord = LittleEndian.getLong(words, 0);
        secondKeyWord = LittleEndian.getLong(words, Long.BYTES);
        Arrays.fill(words, 0, Math.min(key.length, words.length), (byte) -1);
        firstKeyMask = LittleEndian.getLong(words, 0);
        secondKeyMask = LittleEndian.getLong(words, Long.BYTES);
    }

    JsonScalar getPathValue() {
        if (pathValue == null) {
            pathValue = JsonScalar.ofString(path);
        }
        return pathValue;
    }

    /** Returns the encoders of the field and its multi-fields, or null if a value that all of them accept has further effects. */
    @Nullable
    List<ValueEncoder> listPlainEncoders() {
        if (encoder == null || flattenedPath != null || copyTargets.length > 0 || undecidedContainer != null) {
            return null;
        }
        List<ValueEncoder> encoders = new ArrayList<>();
        return encoder.collectColumnEncoders(encoders) ? encoders : null;
    }

    boolean acceptsObjects() {
        return role == Role.OBJECT
                || role == Role.DYNAMIC
                || role == Role.FLATTENED_KEY
                || (encoder != null && encoder.field.isFlattened());
    }
}
