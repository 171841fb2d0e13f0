package io.seqstore.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.simulator.Simulation;
import io.seqstore.simulator.check.InvariantViolation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.function.Consumer;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Shows that the simulator's checks can fail: each mutation must break a run that otherwise passes. */
class MutationTest {
    private static final int MAX_SEED_COUNT = 10_000;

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
        for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
            try {
                runSeed.invoke(null, seed, null);
            } catch (InvocationTargetException failure) {
                Throwable cause = failure.getCause();
                if (cause.getClass().getName().equals(InvariantViolation.class.getName())) {
                    Simulation.runSeed(seed, null);
                    System.out.println(
                            mutation + " | " + seed + " | " + cause.getMessage().split(": \\[|\n", 2)[0]);
                    return;
                }
            }
        }
        throw new AssertionError(mutation + " survived seedCount=" + MAX_SEED_COUNT);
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
