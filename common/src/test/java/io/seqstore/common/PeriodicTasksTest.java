package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
    @Test
    void repeatsATaskAfterExceptionsAndErrors() throws InterruptedException {
        CountDownLatch runs = new CountDownLatch(4);
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            PeriodicTasks.scheduleTask(executor, Duration.ofMillis(1), () -> {
                runs.countDown();
                if (runs.getCount() % 2 == 0) {
                    throw new IllegalStateException("injected failure");
                }
                throw new InternalError("injected failure");
            });
            assertThat(runs.await(60, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void noOtherProductionClassSchedulesAPeriodicTask() throws Exception {
        Pattern periodicCall = Pattern.compile("\\.schedule(WithFixedDelay|AtFixedRate)\\(");
        List<String> callers = new ArrayList<>();
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path sourceRoot : modules.map(module -> module.resolve("src/main/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(sourceRoot)) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        if (periodicCall.matcher(Files.readString(file)).find()) {
                            callers.add(file.getFileName().toString());
                        }
                    }
                }
            }
        }
        assertThat(callers).containsExactly("PeriodicTasks.java");
    }
}
