package io.seqstore.search.mapping;

import io.seqstore.common.StoreException;
import java.util.Map;
import java.util.TreeSet;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/** The built-in and custom analyzers. They are shared and thread-safe; do not close them. */
public final class Analyzers {
    public static final String STANDARD = "standard";

    private static final Map<String, Analyzer> ANALYZERS = Map.ofEntries(
            Map.entry(STANDARD, new StandardAnalyzer()),
            Map.entry("simple", new SimpleAnalyzer()),
            Map.entry("whitespace", new WhitespaceAnalyzer()),
            Map.entry("keyword", new KeywordAnalyzer()),
            Map.entry("stop", new StopAnalyzer(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET)),
            Map.entry("english", new EnglishAnalyzer()));

    private record Binding(String pattern) implements CompiledPattern.Source<Analyzer> {
        @Override
        public Analyzer compile() {
            return CustomAnalyzer.parse(pattern);
        }
    }

    private Analyzers() {}

    static boolean isBuiltIn(String name) {
        return ANALYZERS.containsKey(name);
    }

    /** Takes a built-in name or a binding of {@link AnalysisSettings}, and throws a status 400 error for any other. */
    public static Analyzer getAnalyzer(String name) {
        if (AnalysisSettings.isBinding(name)) {
            return new CompiledPattern<>(new Binding(name)).getValue();
        }
        Analyzer analyzer = ANALYZERS.get(name);
        if (analyzer == null) {
            throw StoreException.ofIllegalArgument("analyzer [" + name
                    + "] is not supported, expected a definition in index.analysis.analyzer or one of "
                    + new TreeSet<>(ANALYZERS.keySet()));
        }
        return analyzer;
    }
}
