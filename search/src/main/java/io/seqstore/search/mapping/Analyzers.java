package io.seqstore.search.mapping;

import io.seqstore.common.StoreException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.core.SimpleAnalyzer;
import org.apache.lucene.analysis.core.StopAnalyzer;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;

/** The built-in analyzers. They are shared and thread-safe; do not close them. */
public final class Analyzers {
    public static final String STANDARD = "standard";

    private static final Map<String, Analyzer> ANALYZERS = Map.ofEntries(
            Map.entry(STANDARD, new StandardAnalyzer()),
            Map.entry("simple", new SimpleAnalyzer()),
            Map.entry("whitespace", new WhitespaceAnalyzer()),
            Map.entry("keyword", new KeywordAnalyzer()),
            Map.entry("stop", new StopAnalyzer(EnglishAnalyzer.ENGLISH_STOP_WORDS_SET)),
            Map.entry("english", new EnglishAnalyzer()));

    private Analyzers() {}

    static Set<String> listNames() {
        return new TreeSet<>(ANALYZERS.keySet());
    }

    /** Throws a status 400 error for an unknown {@code name}. */
    public static Analyzer getAnalyzer(String name) {
        Analyzer analyzer = ANALYZERS.get(name);
        if (analyzer == null) {
            throw StoreException.ofIllegalArgument(
                    "analyzer [" + name + "] is not supported, expected one of " + listNames());
        }
        return analyzer;
    }
}
