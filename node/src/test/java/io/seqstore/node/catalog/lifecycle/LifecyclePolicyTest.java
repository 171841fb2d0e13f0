package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LifecyclePolicyTest {
    @Test
    void deletesNoEarlierThanPrecedingPhases() throws IOException {
        assertThat(parsePolicy("").deleteAge()).hasDays(30);
        assertThat(parsePolicy("'min_age':'0ms',").deleteAge()).hasDays(30);
        assertThat(parsePolicy("'min_age':'31d',").deleteAge()).hasDays(31);
        assertThatThrownBy(() -> parsePolicy("'min_age':'7d',")).hasMessageContaining("[min_age] of phase [delete]");
    }

    @Test
    void rollsOverButDeletesNothingByAnInvalidStoredPolicy() throws IOException {
        String json =
                "{'phases':{'hot':{'actions':{'rollover':{'max_docs':1}}},'delete':{'min_age':'1M','actions':{'delete':{}}}}}";

        LifecyclePolicy policy = LifecyclePolicy.parseStored(Json.MAPPER.readTree(json.replace('\'', '"')));

        assertThat(policy.deleteAge()).isNull();
        assertThat(policy.rollover()).isNotNull();
        assertThat(policy.problem()).contains("1M");
    }

    private static LifecyclePolicy parsePolicy(String deleteAgeJson) throws IOException {
        String json = "{'phases':{'warm':{'min_age':'30d'},'delete':{" + deleteAgeJson + "'actions':{'delete':{}}}}}";
        return LifecyclePolicy.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
    }
}
