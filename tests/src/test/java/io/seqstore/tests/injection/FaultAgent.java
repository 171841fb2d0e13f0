package io.seqstore.tests.injection;

import io.seqstore.common.Json;
import io.seqstore.tests.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent for nodes under test. It takes each {@link Fault} from a file, which it deletes as confirmation. */
public final class FaultAgent {
    private static final long POLL_INTERVAL_MILLIS = 10;

    private FaultAgent() {}

    /** Writes the jar for {@code -javaagent:JAR=FAULT_FILE}. The agent's other classes are on the test class path. */
    public static void writeJar(Path jarFile) throws IOException {
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.putValue("Manifest-Version", "1.0");
        attributes.putValue("Premain-Class", FaultAgent.class.getName());
        attributes.putValue("Can-Retransform-Classes", "true");
        attributes.putValue("Boot-Class-Path", jarFile.getFileName().toString());
        String hookResource = FileChannelHook.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest);
                InputStream hookClass = FaultAgent.class.getClassLoader().getResourceAsStream(hookResource)) {
            jar.putNextEntry(new JarEntry(hookResource));
            hookClass.transferTo(jar);
        }
    }

    public static void writeFault(Path faultFile, Fault fault) throws IOException {
        Path temporaryFile = faultFile.resolveSibling(faultFile.getFileName() + ".tmp");
        Json.MAPPER.writeValue(temporaryFile.toFile(), fault);
        Files.move(temporaryFile, faultFile, StandardCopyOption.ATOMIC_MOVE);
    }

    public static void premain(String faultFileName, Instrumentation instrumentation)
            throws ClassNotFoundException, UnmodifiableClassException {
        FileChannelHook.install(FaultyDisk.INSTANCE);
        Class<?> targetClass = Class.forName(FileChannelTransformer.TARGET_CLASS_NAME);
        FileChannelTransformer transformer = new FileChannelTransformer();
        instrumentation.addTransformer(transformer, true);
        instrumentation.retransformClasses(targetClass);
        instrumentation.removeTransformer(transformer);
        if (Boolean.getBoolean(GracePeriodTransformer.PROPERTY)) {
            instrumentation.addTransformer(new GracePeriodTransformer());
        }

        Path faultFile = Path.of(faultFileName);
        applyPendingFault(faultFile);
        Thread.ofPlatform().daemon().name("fault-agent").start(() -> {
            while (true) {
                Polling.sleepMillis(POLL_INTERVAL_MILLIS);
                applyPendingFault(faultFile);
            }
        });
    }

    private static void applyPendingFault(Path faultFile) {
        if (!Files.exists(faultFile)) {
            return;
        }
        try {
            Fault fault = Json.MAPPER.readValue(faultFile.toFile(), Fault.class);
            if (fault instanceof Fault.PowerLoss) {
                // The previous fault stays active, so that a delayed fsync does not complete first.
                Files.delete(faultFile);
                FaultyDisk.INSTANCE.cutPower(fault);
            }
            FaultyDisk.INSTANCE.activateFault(fault);
            Files.delete(faultFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
