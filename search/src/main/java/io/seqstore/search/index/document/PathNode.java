package io.seqstore.search.index.document;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.document.JsonScalar.ScalarType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A member name within its parent object, with its resolved mapping and the names that last followed it. */
final class PathNode {
    enum Role {
        /** A mapped leaf field. */
        EXPLICIT,
        /** Unmapped: a scalar becomes a dynamic field. */
        DYNAMIC,
        /** A scalar is reported in {@code _ignored}; an object's members are resolved on their own. */
        OBJECT,
        /** Any value is reported in {@code _ignored}. */
        IGNORED,
        /** Any value is skipped, as the mapping asks. */
        SKIPPED
    }

    final String path;
    final boolean hasBlankName;
    final Map<BytesRef, PathNode> children = new HashMap<>();

    /** The value types that are known to add no dynamic variant. */
    final Set<ScalarType> exhaustedTypes = EnumSet.of(ScalarType.NULL);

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

    /** The number of dynamic fields when {@link #variants} was last found to be complete. */
    int knownFieldCount = -1;

    ValueEncoder[] variants = {};
    String[] copyTargets = {};

    @Nullable
    PathNode predictedChild;

    @Nullable
    PathNode predictedSibling;

    PathNode(String path, String name) {
        this.path = path;
        hasBlankName = name.isBlank();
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

    boolean acceptsObjects() {
        return role == Role.OBJECT
                || role == Role.DYNAMIC
                || (role == Role.EXPLICIT && variants[0].field.isFlattened());
    }
}
