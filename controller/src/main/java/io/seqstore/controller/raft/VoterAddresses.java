package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.port.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Selects the address of a voter on which the log and {@code cluster.controllers} disagree. Either can be the newer one: the
 * cluster may have moved, or the name may have been added again at another address. Confined to its event loop.
 */
final class VoterAddresses {
    private static final long PROBE_INTERVAL_MILLIS = 500;

    private final Map<String, NodeAddress> configuredByName = new HashMap<>();
    private final Set<NodeAddress> selectedAddresses = new HashSet<>();
    private final Set<NodeAddress> probedAddresses = new HashSet<>();
    private final EventLoop loop;
    private final Function<NodeAddress, CompletableFuture<?>> probe;

    /** {@code probe} succeeds if a member with that name answers at the address. */
    VoterAddresses(
            List<NodeAddress> configuredVoters, EventLoop loop, Function<NodeAddress, CompletableFuture<?>> probe) {
        configuredVoters.forEach(voter -> configuredByName.put(voter.name(), voter));
        this.loop = loop;
        this.probe = probe;
    }

    /** Returns the configured address, unless only {@code logged} answered when they were last probed. */
    NodeAddress resolveAddress(NodeAddress logged) {
        NodeAddress configured = configuredByName.getOrDefault(logged.name(), logged);
        if (configured.equals(logged)) {
            return logged;
        }
        boolean selected = selectedAddresses.contains(logged);
        NodeAddress current = selected ? logged : configured;
        if (probedAddresses.add(logged)) {
            probe.apply(current)
                    .thenAccept(_ -> {})
                    .exceptionallyComposeAsync(
                            _ -> probe.apply(selected ? configured : logged)
                                    .thenRunAsync(() -> setSelected(logged, !selected), loop),
                            loop)
                    .whenCompleteAsync(
                            (_, _) -> loop.schedule(PROBE_INTERVAL_MILLIS, () -> probedAddresses.remove(logged)), loop);
        }
        return current;
    }

    /** Returns whether {@link #resolveAddress} can return {@code address} for {@code logged}. */
    boolean isAddressOf(NodeAddress logged, NodeAddress address) {
        return address.equals(logged) || address.equals(configuredByName.get(logged.name()));
    }

    /** Sets whether {@code logged} takes precedence over the configured address. */
    void setSelected(NodeAddress logged, boolean selected) {
        if (selected) {
            selectedAddresses.add(logged);
        } else {
            selectedAddresses.remove(logged);
        }
    }
}
