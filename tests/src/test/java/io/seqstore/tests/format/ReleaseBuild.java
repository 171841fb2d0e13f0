package io.seqstore.tests.format;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.harness.TestTools;

/** Selects what nodes run from their next start: the real build of a release, or this one. */
final class ReleaseBuild {
    private ReleaseBuild() {}

    static void selectRelease(TestCluster cluster, String... nodeNames) {
        selectVersion("0.1.0", cluster, nodeNames);
    }

    static void selectVersion(String version, TestCluster cluster, String... nodeNames) {
        for (String name : nodeNames) {
            cluster.setClassPath(name, TestTools.getPath("seqstore-" + version + "/cli/target/lib") + "/*");
        }
    }

    static void selectThisBuild(TestCluster cluster, String... nodeNames) {
        for (String name : nodeNames) {
            cluster.setClassPath(name, System.getProperty("java.class.path"));
        }
    }
}
