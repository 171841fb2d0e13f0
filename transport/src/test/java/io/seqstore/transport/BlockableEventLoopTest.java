package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BlockableEventLoopTest {
    private final IoEventLoopGroup group =
            BlockableEventLoop.createGroup("loop", 1, /* largeShare= */ false, NioIoHandler.newFactory());
    private final BlockableEventLoop loop = (BlockableEventLoop) group.next();

    @AfterEach
    void stopLoop() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void servesSocketsAndTimersDuringALongCall() throws Exception {
        Channel listener = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object message) {
                        context.writeAndFlush(message);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        InetSocketAddress address = (InetSocketAddress) listener.localAddress();
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            for (int round = 0; round < 2; round++) {
                CompletableFuture<Boolean> inLoopDuringCall = new CompletableFuture<>();
                CompletableFuture<Boolean> release = new CompletableFuture<>();
                Future<Boolean> inLoopAfterCall = loop.submit(() -> {
                    loop.runBlocking(() -> {
                        inLoopDuringCall.complete(loop.inEventLoop());
                        release.join();
                    });
                    return loop.inEventLoop();
                });
                assertThat(inLoopDuringCall.get()).isFalse();

                socket.getOutputStream().write(round);
                assertThat(socket.getInputStream().read()).isEqualTo(round);
                assertThat(loop.schedule(loop::canBlock, 1, TimeUnit.MILLISECONDS)
                                .get())
                        .isFalse();

                release.complete(true);
                assertThat(inLoopAfterCall.get()).isTrue();
                Thread.sleep(600); // The second call must wake a standby thread that has stopped checking.
            }
        }
    }

    @Test
    void runsOutputTasksLastOnlyWhilePaced() throws Exception {
        assertThat(recordTaskOrder(() -> {})).containsExactly("output", "other");
        assertThat(recordTaskOrder(this::startPacing)).containsExactly("other", "output");
    }

    @Test
    void pacedLoopRunsTheTasksOfACommitBeforeItsOutput() throws Exception {
        BlockingQueue<String> names = new LinkedBlockingQueue<>();
        loop.execute(() -> {
            loop.executeAfterEventLoopIteration(() -> {
                loop.runBlocking(() -> {});
                startPacing();
                loop.executeOutputTask(() -> names.add("output"));
                loop.execute(() -> names.add("acknowledgment"));
            });
        });

        assertThat(List.of(names.take(), names.take())).containsExactly("acknowledgment", "output");
    }

    @Test
    void standbyThreadRunsTheOutputOfABlockedLoop() throws Exception {
        CompletableFuture<Boolean> output = new CompletableFuture<>();
        loop.submit(() -> {
                    startPacing();
                    loop.executeOutputTask(() -> output.complete(loop.canBlock()));
                    loop.runBlocking(output::join);
                })
                .get();

        assertThat(output).isCompletedWithValue(false);
    }

    private void startPacing() {
        LoopPacer pacer = loop.getPacer();
        while (!pacer.isPacing()) {
            for (int peer = 0; peer < 100; peer++) {
                var connection = new LoopPacer.ConnectionState();
                pacer.recordSocketWrite(connection);
                for (int request = 0; request < LoopPacer.MIN_SCATTERED_REQUEST_COUNT; request++) {
                    pacer.recordShardRequest(connection);
                }
            }
            var _ = pacer.finishIteration(System.nanoTime());
        }
    }

    private List<String> recordTaskOrder(Runnable preparation) throws InterruptedException {
        BlockingQueue<String> names = new LinkedBlockingQueue<>();
        loop.execute(() -> {
            preparation.run();
            loop.executeOutputTask(() -> names.add("output"));
            loop.execute(() -> names.add("other"));
        });
        return List.of(names.take(), names.take());
    }

    @Test
    void runsEachTaskOnceAndInOrderAcrossThreadChanges() throws Exception {
        List<Integer> indices = new ArrayList<>();
        int taskCount = 4_000;
        for (int index = 0; index < taskCount; index++) {
            int taskIndex = index;
            loop.execute(() -> {
                indices.add(taskIndex);
                if (taskIndex % 200 == 0 && loop.canBlock()) {
                    loop.runBlocking(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(taskIndex / 20)));
                }
            });
            LockSupport.parkNanos(200_000);
        }
        assertThat(loop.submit(() -> List.copyOf(indices)).get())
                .isEqualTo(IntStream.range(0, taskCount).boxed().toList());
    }

    @Test
    void returnsToTheLoopAfterAFailedCall() throws Exception {
        assertThatThrownBy(() -> loop.submit(() -> loop.runBlocking(() -> {
                            throw new IllegalArgumentException("injected");
                        }))
                        .get())
                .hasRootCauseMessage("injected");
        assertThat(loop.submit(() -> loop.canBlock()).get()).isTrue();
        assertThatThrownBy(() -> loop.runBlocking(() -> {})).isInstanceOf(IllegalStateException.class);
    }
}
