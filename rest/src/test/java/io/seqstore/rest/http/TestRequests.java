package io.seqstore.rest.http;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;

/** Creates requests without a connection, for the tests of other packages. */
public final class TestRequests {
    private TestRequests() {}

    public static RestRequest createEmptyRequest(String path) {
        return new RestRequest(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, path),
                new RequestBody(new MemoryBudget("http.max_in_flight_bytes", 1), 1, 0),
                Runnable::run);
    }
}
