package io.seqstore.search.index.build;

import io.seqstore.search.mapping.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/**
 * Maps a non-ASCII character to one that the standard analyzer treats alike. Each character is classified on first use
 * by analyzing a probe text, so the result follows Lucene's Unicode version and not the JDK's.
 */
final class UnicodeClasses {
    /** Combining marks, Hebrew, Thai and other characters with rules of their own. */
    static final byte UNSUPPORTED = '?';

    /** Punctuation that is a separator, except between some letters or digits. */
    static final byte JOINER = '-';

    /** Each character is a token. */
    static final byte IDEOGRAPH = 'i';

    /** A run of these characters is a token, and joins nothing else but an underscore. */
    static final byte KATAKANA = 'k';

    private static final String PROBE = "? ?? a?a 1?1 _?_ a.? 1.? ?' ア?ア";
    private static final Map<List<Integer>, Byte> CLASSES_BY_OFFSETS = new HashMap<>();

    /** Zero until classified. Shared without synchronization: every thread computes the same value. */
    private static final byte[] CLASSES = new byte[Character.MAX_VALUE + 1];

    static {
        "a1 ".chars().forEach(example -> CLASSES_BY_OFFSETS.put(analyzeProbe((char) example), (byte) example));
        ":,.".chars().forEach(example -> CLASSES_BY_OFFSETS.put(analyzeProbe((char) example), JOINER));
        CLASSES_BY_OFFSETS.put(analyzeProbe('接'), IDEOGRAPH);
        CLASSES_BY_OFFSETS.put(analyzeProbe('ア'), KATAKANA);
    }

    private UnicodeClasses() {}

    /** Returns one of this class's constants, or an equivalent ASCII character. */
    static byte getClassOf(char character) {
        byte characterClass = CLASSES[character];
        if (characterClass == 0) {
            characterClass = CLASSES_BY_OFFSETS.getOrDefault(analyzeProbe(character), UNSUPPORTED);
            CLASSES[character] = characterClass;
        }
        return characterClass;
    }

    private static List<Integer> analyzeProbe(char character) {
        try (TokenStream stream =
                Analyzers.getAnalyzer(Analyzers.STANDARD).tokenStream("", PROBE.replace('?', character))) {
            OffsetAttribute token = stream.addAttribute(OffsetAttribute.class);
            List<Integer> offsets = new ArrayList<>();
            stream.reset();
            while (stream.incrementToken()) {
                offsets.addAll(List.of(token.startOffset(), token.endOffset()));
            }
            stream.end();
            return offsets;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
