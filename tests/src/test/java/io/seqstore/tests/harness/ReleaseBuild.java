package io.seqstore.tests.harness;

import java.io.File;
import java.nio.file.Path;

/** Selects what nodes run from their next start: the real build of a release, or this one. */
public final class ReleaseBuild {
    /** The oldest release that runs together with this one, at feature level 2. */
    public static final String PREVIOUS_VERSION = "0.3.0";

    public static final String CURRENT_CLASS_PATH = System.getProperty("java.class.path");

    private ReleaseBuild() {}

    /** Includes the test classes, from which the nodes load the fault injector. */
    public static String getClassPath(String version) {
        return getLibraries(version)
                + File.pathSeparator
                + Path.of(System.getProperty("seqstore.home"), "tests/target/test-classes");
    }

    public static void selectVersion(String version, TestCluster cluster, String... nodeNames) {
        for (String name : nodeNames) {
            cluster.setClassPath(name, getLibraries(version));
        }
    }

    public static void selectThisBuild(TestCluster cluster, String... nodeNames) {
        for (String name : nodeNames) {
            cluster.setClassPath(name, CURRENT_CLASS_PATH);
        }
    }

    private static String getLibraries(String version) {
        return TestTools.getPath("seqstore-" + version + "/cli/target/lib") + "/*";
    }
}
