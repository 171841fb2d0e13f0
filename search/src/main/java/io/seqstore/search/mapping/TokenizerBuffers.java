package io.seqstore.search.mapping;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.Analyzer.TokenStreamComponents;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.email.UAX29URLEmailTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.jspecify.annotations.Nullable;

/** Bounds the heap of the tokenizers and filters that each thread keeps for each custom analyzer. No budget counts them. */
final class TokenizerBuffers {
    /** Their buffers keep the size of the longest token so far, so the collector may reclaim those that are not in use. */
    static final Analyzer.ReuseStrategy SOFT_REUSE = new Analyzer.ReuseStrategy() {
        @Override
        public @Nullable TokenStreamComponents getReusableComponents(Analyzer analyzer, String fieldName) {
            return getStoredValue(analyzer) instanceof SoftReference<?> reference
                    ? (TokenStreamComponents) reference.get()
                    : null;
        }

        @Override
        public void setReusableComponents(Analyzer analyzer, String fieldName, TokenStreamComponents components) {
            setStoredValue(analyzer, new SoftReference<>(components));
        }
    };

    private static final int MIN_RESIZED_LENGTH = 1024;

    /** A scanner needs free space to detect the end of its input, also after half of a surrogate pair. */
    private static final int SPARE_LENGTH = 2;

    private TokenizerBuffers() {}

    /** Returns what passes a text to {@code tokenizer}. */
    static Consumer<Reader> createSource(Tokenizer tokenizer) {
        return switch (tokenizer) {
            case StandardTokenizer standard ->
                createResizingSource(standard, standard.getMaxTokenLength(), standard::setMaxTokenLength);
            case UAX29URLEmailTokenizer email ->
                createResizingSource(email, email.getMaxTokenLength(), email::setMaxTokenLength);
            default -> tokenizer::setReader;
        };
    }

    /** These tokenizers have a buffer as long as their limit. Every limit above the length of the text gives the same tokens. */
    private static Consumer<Reader> createResizingSource(
            Tokenizer tokenizer, int maxTokenLength, IntConsumer limitSetter) {
        if (maxTokenLength <= MIN_RESIZED_LENGTH) {
            return tokenizer::setReader;
        }
        return input -> {
            String text;
            try {
                text = input.readAllAsString();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            limitSetter.accept(Math.clamp((long) text.length() + SPARE_LENGTH, MIN_RESIZED_LENGTH, maxTokenLength));
            tokenizer.setReader(new ReplayingFilter(input, Reader.of(text)));
        };
    }

    /** Repeats the text of an exhausted reader, with that reader's corrections of offsets. */
    private static final class ReplayingFilter extends CharFilter {
        private Reader text;

        ReplayingFilter(Reader input, Reader text) {
            super(input);
            this.text = text;
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            return text.read(buffer, offset, length);
        }

        @Override
        protected int correct(int offset) {
            return offset;
        }

        /** The scanner refers to its last reader. */
        @Override
        public void close() throws IOException {
            text = Reader.nullReader();
            super.close();
        }
    }
}
