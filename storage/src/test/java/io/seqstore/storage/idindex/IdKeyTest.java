package io.seqstore.storage.idindex;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdKeyTest {
    @Test
    void takesTheEmptyIdForADocumentKey() {
        assertThat(IdKey.decodeRequestMillis(IdKey.ofDocument("").bytes(), 0)).isEqualTo(-1);
    }
}
