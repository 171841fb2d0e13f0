package io.seqstore.node.catalog.name;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import org.junit.jupiter.api.Test;

class IndexNamesTest {
    @Test
    void formatsIsoWeeks() {
        assertThat(IndexNames.resolveDateMath("<logs-{2027-01-08||/d{YYYY.ww}}>"))
                .isEqualTo("logs-2027.01");
        assertThat(IndexNames.resolveDateMath("<logs-{2027-01-03||/d{YYYY.ww}}>"))
                .isEqualTo("logs-2026.53");
    }

    @Test
    void acceptsNamedFormatsAndEscapedBraces() {
        assertThat(IndexNames.resolveDateMath("<a\\{b\\}-{2027-01-08||/d{basic_date}}>"))
                .isEqualTo("a{b}-20270108");
    }

    @Test
    void refusesDeeplyNestedFormat() {
        assertThatThrownBy(() -> IndexNames.resolveDateMath("<{now{" + "[".repeat(100_000) + "y}}>"))
                .isInstanceOf(StoreException.class);
    }

    @Test
    void findsDataStreamWhoseNameHasALineSeparator() {
        assertThat(IndexNames.getResourceName(IndexNames.formatBackingIndexName("a\u2028b", 1)))
                .isEqualTo("a\u2028b");
    }
}
