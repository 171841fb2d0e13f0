package io.seqstore.search.index.document;

import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Converts the JSON text of a scalar to the term that a keyword field has for it. Not thread-safe. */
public final class RawValueDecoder {
    private final JsonScanner scanner = new JsonScanner();
    private final BytesRef term = new BytesRef();
    private byte[] text = new byte[0];
    private byte[] quotedText = BytesRef.EMPTY_BYTES;

    /** Returns null for a JSON null. The result is padded, and valid until the next call. */
    public @Nullable BytesRef decodeValue(byte[] bytes, int offset, int length) {
        // The copy ends a number, which the next value in the caller's array could continue.
        text = ArrayUtil.growNoCopy(text, length + 1 + DocumentSink.PADDING_BYTES);
        System.arraycopy(bytes, offset, text, 0, length);
        text[length] = ',';
        scanner.reset(text, 0, length + 1);
        JsonScalar scalar = scanner.readScalar(scanner.peekToken());
        term.bytes = scalar.bytes;
        term.offset = scalar.offset;
        term.length = scalar.length;
        return scalar.type == JsonScalar.ScalarType.NULL ? null : term;
    }

    /** Returns the characters of a JSON string without its quotes, in UTF-8. They are valid until the next call. */
    public BytesRef unescapeText(byte[] bytes, int offset, int length) {
        quotedText = ArrayUtil.growNoCopy(quotedText, length + 2);
        quotedText[0] = '"';
        System.arraycopy(bytes, offset, quotedText, 1, length);
        quotedText[length + 1] = '"';
        return Objects.requireNonNull(decodeValue(quotedText, 0, length + 2));
    }
}
