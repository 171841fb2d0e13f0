package io.seqstore.controller;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.client.WitnessStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The node settings of the controller module. They take effect on controller nodes. */
public final class ControllerSettings {
    public static final Setting<Duration> NODE_TIMEOUT =
            new Setting<>("cluster.node_timeout", "1500ms", ControllerSettings::parseNodeTimeout);

    /** A directory on a memory file system: it outlives the process, and no disk restore rolls it back. */
    public static final Setting<Path> PATH_RUNTIME =
            new Setting<>("path.runtime", "/dev/shm/seqstore-" + System.getProperty("user.name"), Path::of);

    /**
     * How long a controller waits for all the others after a reboot, if its directory looks intact. A timeout lets two
     * rebooted controllers of three resume without an operator. It is off (-1) because a block-level image looks intact
     * too; set it where no such image is ever restored. See journal/031-controllers-with-old-disks.md.
     */
    public static final Setting<Duration> REJOIN_TIMEOUT =
            Setting.ofDuration("cluster.controller_rejoin_timeout", "-1");

    /** How long node membership must be unchanged before copies and primaries move for balance. -1 disables it. */
    public static final Setting<Duration> REBALANCE_DELAY = Setting.ofDuration("cluster.rebalance.delay", "60s");

    public static final Setting<Integer> LOW_WATERMARK_PERCENT =
            Setting.ofInt("cluster.disk.low_watermark_percent", 85, 0, 100);
    public static final Setting<Integer> HIGH_WATERMARK_PERCENT =
            Setting.ofInt("cluster.disk.high_watermark_percent", 90, 0, 100);

    public static final List<Setting<?>> ALL = List.of(
            NODE_TIMEOUT, PATH_RUNTIME, REJOIN_TIMEOUT, REBALANCE_DELAY, LOW_WATERMARK_PERCENT, HIGH_WATERMARK_PERCENT);

    private ControllerSettings() {}

    private static Duration parseNodeTimeout(String text) {
        Duration timeout = Quantities.parseDuration(text);
        if (timeout.toSeconds() < 1) {
            throw new IllegalArgumentException("expected at least 1s");
        }
        return timeout;
    }

    static WitnessStore openWitnessStore(Settings settings) throws IOException {
        return new WitnessStore(
                settings.get(NodeSettings.NODE_NAME), settings.get(NodeSettings.PATH_DATA), settings.get(PATH_RUNTIME));
    }

    /** Returns {@code cluster.controllers}, or only this node if that is empty. */
    public static List<NodeAddress> getControllers(Settings settings, NodeAddress localAddress) {
        List<NodeAddress> controllers = settings.get(NodeSettings.CLUSTER_CONTROLLERS);
        String nodeName = settings.get(NodeSettings.NODE_NAME);
        for (NodeAddress controller : controllers) {
            if (controller.endpoint().equals(localAddress.endpoint())
                    && !controller.name().equals(nodeName)) {
                throw new IllegalArgumentException("node.name is [" + nodeName
                        + "], but cluster.controllers lists this node's address as [" + controller + "]");
            }
        }
        return controllers.isEmpty() ? List.of(localAddress) : controllers;
    }
}
