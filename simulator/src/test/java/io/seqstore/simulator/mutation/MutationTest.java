package io.seqstore.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.simulator.Simulation;
import io.seqstore.simulator.check.InvariantViolation;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Shows that the simulator's checks can fail: each mutation must break a run that otherwise passes. */
class MutationTest {
    private static final int MAX_SEED_COUNT = 10_000;

    /** The seed that last caught each mutation. It is tried first, and only saves time. */
    private static final Properties SEEDS = new Properties();

    private static final String SEED_FILE_NAME = "mutation-seeds.properties";

    @BeforeAll
    static void readSeeds() throws IOException {
        try (var input = MutationTest.class.getResourceAsStream("/" + SEED_FILE_NAME)) {
            SEEDS.load(input);
        }
    }

    @AfterAll
    static void writeSeeds() throws IOException {
        Files.write(
                Path.of("target", SEED_FILE_NAME),
                Stream.of(Mutation.values())
                        .filter(mutation -> mutation.scenario == null && SEEDS.containsKey(mutation.name()))
                        .map(mutation -> mutation + "=" + SEEDS.getProperty(mutation.name()))
                        .sorted()
                        .toList());
    }

    @ParameterizedTest
    @EnumSource(Mutation.class)
    void simulatorCatchesMutation(Mutation mutation, @TempDir Path directory) throws Exception {
        String[] compilerArguments = {
            "-proc:none",
            "-cp",
            System.getProperty("java.class.path"),
            "-d",
            directory.toString(),
            mutation.writeMutatedSource(directory).toString()
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, compilerArguments))
                .isZero();
        ClassLoader loader = new MutantClassLoader(directory);
        if (mutation.scenario == null) {
            assertSomeSeedFails(mutation, loader);
        } else {
            assertScenarioFails(mutation, loader);
        }
    }

    private static void assertSomeSeedFails(Mutation mutation, ClassLoader loader) throws ReflectiveOperationException {
        Method runSeed = loader.loadClass(Simulation.class.getName()).getMethod("runSeed", long.class, Consumer.class);
        long knownSeed = Long.parseLong(SEEDS.getProperty(mutation.name(), "0"));
        long seed = findViolation(runSeed, knownSeed).isPresent()
                ? knownSeed
                : LongStream.range(0, MAX_SEED_COUNT)
                        .parallel()
                        .filter(candidate -> findViolation(runSeed, candidate).isPresent())
                        .findAny()
                        .orElseThrow(() -> new AssertionError(mutation + " survived seedCount=" + MAX_SEED_COUNT));
        Simulation.runSeed(seed, null);
        SEEDS.setProperty(mutation.name(), Long.toString(seed));
        System.out.println(
                mutation + " | " + seed + " | " + findViolation(runSeed, seed).orElseThrow());
    }

    /** Returns the rule that the mutated classes violate with {@code seed}. */
    private static Optional<String> findViolation(Method runSeed, long seed) {
        try {
            runSeed.invoke(null, seed, null);
            return Optional.empty();
        } catch (InvocationTargetException failure) {
            return Optional.of(failure.getCause())
                    .filter(cause -> cause.getClass().getName().equals(InvariantViolation.class.getName()))
                    .map(cause -> cause.getMessage().split(": \\[|\n", 2)[0]);
        } catch (IllegalAccessException failure) {
            throw new LinkageError(failure.getMessage(), failure);
        }
    }

    private static void assertScenarioFails(Mutation mutation, ClassLoader loader) throws ReflectiveOperationException {
        String[] names = mutation.scenario.split("#", 2);
        Class<?> testClass = loader.loadClass("io.seqstore.simulator.scenario." + names[0]);
        Method testMethod = testClass.getDeclaredMethod(names[1]);
        Object test = ReflectionSupport.newInstance(testClass);
        ReflectionSupport.invokeMethod(testClass.getSuperclass().getDeclaredMethod("startCluster"), test);
        assertThatThrownBy(() -> ReflectionSupport.invokeMethod(testMethod, test))
                .isInstanceOf(AssertionError.class);
    }
}
