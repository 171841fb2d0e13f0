package io.seqstore.rest.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PinRedirectsTest {
    @ParameterizedTest
    @CsvSource({"true,503", "true,429", "false,503"})
    void noResponseHasBothARedirectAndAnItemThatMayBeStored(boolean isResend, int pendingStatus) {
        assertThat(addSlice(createRedirects(isResend), 412, 201, pendingStatus, 412))
                .containsExactly(0, 3);

        PinRedirects pendingFirst = createRedirects(isResend);
        assertThat(addSlice(pendingFirst, 201, pendingStatus)).isEmpty();
        assertThat(addSlice(pendingFirst, 409, 412)).containsExactly(1);

        PinRedirects redirectFirst = createRedirects(isResend);
        assertThat(addSlice(redirectFirst, 201, 412)).isEmpty();
        assertThatThrownBy(() -> addSlice(redirectFirst, pendingStatus))
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(503));
    }

    @Test
    void refusalOfAFirstAttemptDefersNoRedirect() {
        PinRedirects redirects = createRedirects(/* isResend= */ false);

        assertThat(addSlice(redirects, 412, 429, 400)).isEmpty();
        assertThat(addSlice(redirects, 429, 412)).isEmpty();
    }

    private static PinRedirects createRedirects(boolean isResend) {
        return new PinRedirects(new PinnedIndex("logs-000001", isResend, new AtomicBoolean()));
    }

    private static int[] addSlice(PinRedirects redirects, int... statuses) {
        return redirects.selectDeferredItems(
                statuses.length,
                index -> statuses[index] == 201 ? null : new StoreException(statuses[index], "type", "reason"));
    }
}
