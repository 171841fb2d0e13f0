package io.seqstore.common.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexSettingsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            index.append_only.enabled, true
            index.mapping.ignore_above, 256
            index.analysis.analyzer.default_search_quoted.type, simple
            index.mode, time_series
            index.mapping.coerce, false
            index.mapping.source.mode, disabled
            index.query.parse.allow_unmapped_fields, false
            index.gc_deletes, invalid
            """)
    void refusesAnUnsupportedValueByName(String key, String value) {
        assertThatThrownBy(() -> IndexSettings.parse(Map.of(key, value)))
                .hasMessageContainingAll(key, value)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        error -> assertThat(error.getStatus()).isEqualTo(400));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            index.append_only.enabled, false
            index.mode, logsdb
            index.mapping.coerce, true
            index.mapping.source.mode, STORED
            index.query.parse.allow_unmapped_fields, true
            """)
    void storesAValueThatChangesNoResult(String key, String value) {
        assertThat(IndexSettings.parse(Map.of(key, value)).getValues()).containsEntry(key, value);
    }
}
