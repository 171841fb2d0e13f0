package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VoterLinksTest {
    @Test
    void countsTheVotesOfTheBestConnectedVoterThatAnswers() {
        assertThat(countMaxVotes(0, "first", "second")).isEqualTo(1);
        assertThat(countMaxVotes(1, "first", "second")).isEqualTo(2);
        assertThat(countMaxVotes(0, "first", "second-silent")).isEqualTo(1);
        assertThat(countMaxVotes(1, "first-silent", "second-silent")).isZero();
    }

    /** @param reachedCount the number of other voters that each answering one reaches */
    private static int countMaxVotes(int reachedCount, String... names) {
        var messenger = (Messenger) Proxy.newProxyInstance(
                Messenger.class.getClassLoader(), new Class<?>[] {Messenger.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("request")) {
                        return null;
                    }
                    byte[] response = new WireWriter().writeVarInt(reachedCount).toByteArray();
                    return ((NodeAddress) arguments[0]).name().endsWith("silent")
                            ? CompletableFuture.failedFuture(StoreException.ofUnavailableShard("no response"))
                            : CompletableFuture.completedFuture(new WireReader(response, 0, response.length));
                });
        return new VoterLinks(messenger)
                .countMaxVotes(Stream.of(names)
                        .map(name -> new NodeAddress(name, new Endpoint(name, 9300)))
                        .toList())
                .join();
    }
}
