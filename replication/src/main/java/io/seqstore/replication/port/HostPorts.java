package io.seqstore.replication.port;

/** Everything through which a shard host acts on the outside. */
public record HostPorts(
        CopyStorage storage,
        BackgroundExecutor executor,
        Outbox outbox,
        ControllerPort controller,
        Clock clock,
        UpdateFunction updateFunction,
        CopyListener listener,
        CatchUpShares.Share catchUpShare) {}
