package io.seqstore.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.Pipeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectionPolicyTest {
    @ParameterizedTest
    @CsvSource({
        "400, invalid_index_name_exception, true, 400",
        "400, illegal_argument_exception, true, 429",
        "400, mapper_parsing_exception, true, 429",
        "400, validation_exception, true, 429",
        "403, security_exception, true, 403",
        "404, index_not_found_exception, true, 429",
        "404, index_not_found_exception, false, 404",
        "412, write_index_mismatch_exception, false, 412",
        "503, unavailable_shards_exception, true, 503"
    })
    void defersATargetFailureThatTheClusterCauses(int status, String type, boolean createsTarget, int expectedStatus) {
        StoreException converted =
                RejectionPolicy.convertTargetFailure(new StoreException(status, type, "reason"), createsTarget);

        assertThat(converted.getStatus()).isEqualTo(expectedStatus);
        assertThat(converted.getReason()).isEqualTo("reason");
    }

    @Test
    void defersAMissingPipelineButNoFailureOfAProcessor() {
        assertThat(RejectionPolicy.convertPipelineFailure(Pipeline.createMissingError("absent"))
                        .getStatus())
                .isEqualTo(429);
        assertThat(RejectionPolicy.convertPipelineFailure(StoreException.ofIllegalArgument("no match"))
                        .getStatus())
                .isEqualTo(400);
    }
}
