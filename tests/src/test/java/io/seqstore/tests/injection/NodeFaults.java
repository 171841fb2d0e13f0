package io.seqstore.tests.injection;

import io.seqstore.tests.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Injects faults into the running nodes of a cluster that has no recorded workload. */
public record NodeFaults(Path directory) {
    /** Returns the JVM option that every node needs. */
    public String installAgent() throws IOException {
        Path jarFile = directory.resolve("agent.jar");
        FaultAgent.writeJar(jarFile);
        return "-javaagent:" + jarFile + "=" + getFaultFile("{node}");
    }

    /** Returns once the node has applied {@code fault}. */
    public void injectFault(Fault fault, String nodeName) throws IOException {
        FaultAgent.writeFault(getFaultFile(nodeName), fault);
        Polling.waitUntil(nodeName + " applies " + fault, () -> !Files.exists(getFaultFile(nodeName)));
    }

    /** Holds the node's threads at {@code faultPoint} until the result is closed. */
    public Closeable stallAtStage(String faultPoint, String nodeName) throws IOException {
        injectFault(new Fault.StallAtStage(faultPoint), nodeName);
        return () -> injectFault(new Fault.None(), nodeName);
    }

    private Path getFaultFile(String nodeName) {
        return directory.resolve(nodeName + ".fault");
    }
}
