package io.seqstore.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TenantTest {
    @Test
    void textThatIsTooLongForANameIsMatchedWithNoPattern() {
        List<String> matchedNames = new ArrayList<>();
        RestRequest request = new RestRequest(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/_bulk"),
                new RequestBody(new MemoryBudget("limit", 100), 100, 0),
                Runnable::run);
        request.setFilter(
                (_, _) -> CompletableFuture.completedFuture((_, name) -> matchedNames.add(name)), Privilege.WRITE);
        request.renewAuthorization().join();

        Tenant.of(request, "a".repeat(256));
        Tenant.of(request, "a".repeat(255));

        assertThat(matchedNames).containsExactly("a".repeat(255));
    }
}
