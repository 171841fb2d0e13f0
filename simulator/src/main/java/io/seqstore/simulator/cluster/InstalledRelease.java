package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.FeatureLevelFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The release that the next process of one machine runs. */
public final class InstalledRelease {
    /** Supports one level more than {@link Release#CURRENT}. */
    public static final Release NEXT =
            new Release("next", Release.CURRENT.maxFeatureLevel(), Release.CURRENT.maxFeatureLevel() + 1);

    private final SimulatedCluster cluster;
    private final String nodeName;
    private Release release = Release.CURRENT;

    InstalledRelease(SimulatedCluster cluster, String nodeName) {
        this.cluster = cluster;
        this.nodeName = nodeName;
    }

    public Release getRelease() {
        return release;
    }

    public void setRelease(Release newRelease) {
        cluster.getScheduler().traceEvent(nodeName, "installs", newRelease);
        release = newRelease;
    }

    /** Does what a server does first. Returns null if the release refuses the directory. */
    @Nullable
    FeatureLevelFile openDirectory(Disk disk) {
        try {
            return new FeatureLevelFile(disk, SimulatedPorts.DATA_DIRECTORY, release);
        } catch (IOException refusal) {
            checkRule(
                    !release.supportsLevel(FeatureLevels.getClusterLevel(
                            cluster.getController().getMetadata())),
                    "P9: a node cannot go back before the upgrade is finalized",
                    nodeName,
                    refusal);
            cluster.getCoverage().countState(Coverage.State.DIRECTORY_REFUSED);
            return null;
        }
    }
}
