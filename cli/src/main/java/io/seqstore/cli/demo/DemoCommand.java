package io.seqstore.cli.demo;

import io.seqstore.cli.cluster.TemporaryCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = "Kill and restart a node of a temporary 3-node cluster under load, then verify every copy.")
public final class DemoCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        // The run is too short for the optimizing compiler to repay its CPU time.
        TemporaryCluster.runScenario("demo", _ -> List.of("-XX:TieredStopAtLevel=1"), cluster -> {
            System.out.println("1. Starting 3 nodes in " + cluster.getDirectory());
            cluster.start();
            new DemoScenario(cluster).runSteps();
        });
        System.out.println("Demo passed.");
        return 0;
    }
}
