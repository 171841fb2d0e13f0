package io.seqstore.rest.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.seqstore.common.settings.Settings;
import io.seqstore.transport.BusyPolling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The grace periods of a connection, on a clock that only the test advances. */
class HttpConnectionTest {
    private static final long GRACE_MILLIS = 2_000;

    /** One response fits in the memory of unsent responses, and two do not. */
    private static final int RESPONSE_BYTES = 300_000;

    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private HttpServices services;

    /** Completes a write only when the client has read it. */
    private static final class SlowReader extends ChannelOutboundHandlerAdapter {
        private final List<ChannelPromise> pendingWrites = new ArrayList<>();

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ReferenceCountUtil.release(message);
            pendingWrites.add(promise);
        }

        void readResponse() {
            pendingWrites.removeFirst().setSuccess();
        }
    }

    @BeforeEach
    void createServices() {
        Router router = new Router();
        router.addRoute(Privilege.READ, "GET", "/_page")
                .handleAsync(_ -> completedFuture(RestResponse.ofText(200, "x".repeat(RESPONSE_BYTES))));
        HttpLimits limits = HttpLimits.from(new Settings(Map.of("http.max_in_flight_read_bytes", "1mb")));
        services = new HttpServices(
                router,
                RequestFilter.ALLOW_ALL,
                limits,
                RequestResources.createForWrites(limits, 1),
                RequestResources.createForReads(limits, 1),
                new HttpStatistics(),
                new BusyPolling(1, 1));
    }

    @AfterEach
    void closeChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        services.writeResources().workers().shutdown();
        services.readResources().workers().shutdown();
    }

    @Test
    void idleConnectionServesOneMoreRequestWithinTheGracePeriodOfADrain() {
        EmbeddedChannel reused = openChannel();
        EmbeddedChannel unused = openChannel();
        for (EmbeddedChannel channel : channels) {
            sendRequest(channel);
            assertThat(HttpUtil.isKeepAlive(channel.<HttpResponse>readOutbound()))
                    .isTrue();
            channel.pipeline().fireUserEventTriggered(HttpConnection.DRAIN_EVENT);
        }
        advanceMillis(GRACE_MILLIS - 1);

        sendRequest(reused);

        HttpResponse response = reused.readOutbound();
        assertThat(response.status().code()).isEqualTo(200);
        assertThat(HttpUtil.isKeepAlive(response)).isFalse();
        assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(false, true);
        advanceMillis(1);
        assertThat(unused.isOpen()).isFalse();
    }

    @Test
    void responsesThatAreReadWithinTheGracePeriodAreNeverEvicted() {
        List<SlowReader> readers = openSlowReaders(10);
        for (int round = 0; round < 3; round++) {
            channels.forEach(HttpConnectionTest::sendRequest);
            advanceMillis(GRACE_MILLIS - 1);
            readers.forEach(SlowReader::readResponse);
        }
        advanceMillis(GRACE_MILLIS);

        assertThat(channels).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void unreadResponsesAreEvictedAfterTheGracePeriodUntilTheOthersFit() {
        openSlowReaders(3);
        channels.forEach(HttpConnectionTest::sendRequest);
        advanceMillis(GRACE_MILLIS - 1);
        assertThat(channels).allMatch(EmbeddedChannel::isOpen);

        advanceMillis(1);

        assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSize(1);
    }

    private EmbeddedChannel openChannel() {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpConnection(services));
        channel.freezeTime();
        channels.add(channel);
        return channel;
    }

    private List<SlowReader> openSlowReaders(int count) {
        List<SlowReader> readers = new ArrayList<>();
        while (readers.size() < count) {
            readers.add(new SlowReader());
            openChannel().pipeline().addFirst(readers.getLast());
        }
        return readers;
    }

    private static void sendRequest(EmbeddedChannel channel) {
        channel.writeInbound(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/_page"),
                LastHttpContent.EMPTY_LAST_CONTENT);
    }

    /** A single large step would be a pause of the node, which does not count towards the grace period of a response. */
    private void advanceMillis(long millis) {
        for (long step = 0; step < millis; step++) {
            for (EmbeddedChannel channel : channels) {
                channel.advanceTimeBy(1, MILLISECONDS);
                channel.runPendingTasks();
            }
        }
    }
}
