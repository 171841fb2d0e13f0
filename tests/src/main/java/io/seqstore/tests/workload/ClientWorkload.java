package io.seqstore.tests.workload;

import io.seqstore.tests.Polling;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.http.JsonClient;
import io.seqstore.tests.model.CatalogClient;
import io.seqstore.tests.model.MappingClient;
import io.seqstore.tests.model.ModelClient;
import io.seqstore.tests.model.RolloverClient;
import io.seqstore.tests.model.TombstoneClient;
import io.seqstore.tests.model.VolumeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Concurrent clients that record their requests and responses in a history file until they are closed. Each client
 * keeps to its group's URLs, so an unresponsive node blocks only one group, and both sides of a partition get requests.
 */
public final class ClientWorkload implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final long RETRY_DELAY_MILLIS = 50;

    private final List<JsonClient> clients;
    private final int groupCount;
    private final Recorder recorder;
    private final RegisterClient registers;
    private final LogClient logs;
    private final SearchClient searches;
    private final List<ModelClient> modelClients = new ArrayList<>();
    private final Progress progress = new Progress();
    private final ExecutorService threads =
            Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
    private volatile boolean running = true;

    /** Creates the two indices, waits until all their copies are in sync, and starts the clients. */
    public ClientWorkload(List<String> urls, WorkloadOptions options, Path historyFile) throws IOException {
        clients = urls.stream()
                .map(url -> new JsonClient(url).withTimeout(REQUEST_TIMEOUT))
                .toList();
        groupCount = Math.min(options.clientGroupCount, urls.size());
        Event.Header header = new Event.Header(
                options.indexPrefix + "-logs",
                options.indexPrefix + "-registers",
                options.shardCount,
                options.replicaCount,
                options.keyCount,
                System.currentTimeMillis());
        recorder = new Recorder(historyFile, header);
        createIndex(new JsonClient(urls.getFirst()), header.logIndex(), options);
        createIndex(new JsonClient(urls.getFirst()), header.registerIndex(), options);
        CopyLocations locations = new CopyLocations(recorder);
        Polling.waitUntil("every shard has a copy", () -> {
            locations.pollCluster(clients.getFirst());
            return locations.isComplete();
        });
        registers = new RegisterClient(recorder, locations, progress);
        logs = new LogClient(recorder, locations, progress);
        searches = new SearchClient(recorder, locations);
        if (options.modelClientCount > 0) {
            startModelClients(options);
        }
        startClients(options, locations);
    }

    private static void createIndex(JsonClient client, String index, WorkloadOptions options) {
        client.put("/" + index, """
                {"settings":{"index.number_of_shards":%d,"index.number_of_replicas":%d,
                             "index.refresh_interval":"1s","index.history.retention_period":"%s"},
                 "mappings":{"properties":{"value":{"type":"long"},"bulk":{"type":"long"},"message":{"type":"text"}}}}
                """.formatted(options.shardCount, options.replicaCount, options.retentionPeriod))
                .requireSuccess();
        Polling.waitUntil(
                index + " is green",
                () -> client.get("/_cluster/health/" + index)
                        .requireSuccess()
                        .path("status")
                        .asText()
                        .equals("green"));
    }

    private void startModelClients(WorkloadOptions options) {
        JsonClient setupClient = clients.getFirst().withTimeout(Duration.ofMinutes(2));
        String index = options.indexPrefix + "-model";
        createIndex(setupClient, index, options);
        ModelClient.putMapping(setupClient, index);
        for (int group = 0; group < options.modelClientCount; group++) {
            ModelClient model = new ModelClient(recorder, index, options.modelGroupCount);
            if (group == 0 && options.snapshotLocation != null) {
                model.enableSnapshots(setupClient, options.snapshotLocation);
            }
            modelClients.add(model);
            startClient(group, 60, client -> model.sendNextRequest(client, selectReader()));
        }
        for (int group = 0; group < options.volumeClientCount; group++) {
            VolumeClient volume = new VolumeClient(recorder, index);
            startClient(group, 0, client -> volume.writeAndSearch(client, selectReader()));
        }
        String tombstoneIndex = options.indexPrefix + "-tombstones";
        createIndex(setupClient, tombstoneIndex, options);
        TombstoneClient tombstones = new TombstoneClient(recorder, setupClient, tombstoneIndex);
        startClient(0, 60, client -> tombstones.sendNextRequest(client, selectReader()));
        String mappingIndex = options.indexPrefix + "-mappings";
        createIndex(setupClient, mappingIndex, options);
        MappingClient mappings = new MappingClient(recorder, mappingIndex);
        startClient(0, 100, _ -> mappings.sendNextRequest(selectReader()));
        // Outside the pattern PREFIX-*, on which scenarios request compactions.
        CatalogClient catalog = new CatalogClient(recorder, options.indexPrefix + "_catalog");
        startClient(0, 60, _ -> catalog.sendNextRequest(selectReader()));
        for (int group = 0; group < options.clientGroupCount; group++) {
            startClient(group, 100, logs::writeBulkWithShortTimeout);
        }
        for (RolloverClient.Target target : RolloverClient.Target.values()) {
            RolloverClient rollover = new RolloverClient(recorder, options.indexPrefix, target);
            rollover.createTarget(setupClient, options.replicaCount);
            startClient(
                    ThreadLocalRandom.current().nextInt(groupCount),
                    250,
                    client -> rollover.writeAndSearch(client, selectReader()));
        }
    }

    /** Returns any node, with a timeout that limits how long an unresponsive one blocks a client of another group. */
    private JsonClient selectReader() {
        return selectRandom(clients).withTimeout(Duration.ofSeconds(4));
    }

    private void startClients(WorkloadOptions options, CopyLocations locations) {
        for (int writer = 0; writer < options.bulkWriterCount; writer++) {
            startClient(
                    writer, options.bulkDelayMillis, client -> logs.writeBulk(client, selectRandom(clients), options));
        }
        for (int group = 0; group < options.clientGroupCount; group++) {
            startClient(group, 15, registers::writeRegister);
            startClient(group, 15, registers::writeRegister);
            for (boolean preferLocal : List.of(true, false)) {
                startClient(
                        group,
                        15,
                        client -> ThreadLocalRandom.current().nextInt(4) == 0
                                ? logs.readDocument(client, preferLocal)
                                : registers.readRegister(client, preferLocal));
            }
            startClient(group, 200, client -> searches.searchIndex(client, logs.getLatestValue()));
            startClient(group, 50, registers::readRegisterWithoutPreference);
            startClient(group, 200, searches::readFeed);
            startClient(group, 1_000, client -> {
                locations.pollCluster(client);
                return true;
            });
        }
    }

    private void startClient(int group, long delayMillis, Predicate<JsonClient> request) {
        List<JsonClient> groupClients = IntStream.range(0, clients.size())
                .filter(index -> index % groupCount == group % groupCount)
                .mapToObj(clients::get)
                .toList();
        threads.execute(() -> {
            while (running) {
                boolean answered = sendRequest(request, selectRandom(groupClients));
                Polling.sleepMillis(answered ? delayMillis : Math.max(delayMillis, RETRY_DELAY_MILLIS));
            }
        });
    }

    private boolean sendRequest(Predicate<JsonClient> request, JsonClient client) {
        try {
            return request.test(client);
        } catch (RuntimeException exception) {
            recorder.recordEvent(new Event.InvalidResponse(exception.toString()));
            return false;
        }
    }

    /** Starts a burst of gets and searches at one node, without waiting for the responses. */
    public void sendExtraReads(String url) {
        JsonClient target = new JsonClient(url).withTimeout(REQUEST_TIMEOUT);
        for (int index = 0; index < 6; index++) {
            threads.execute(() -> sendRequest(client -> registers.readRegister(client, true), target));
            threads.execute(() -> sendRequest(client -> logs.readDocument(client, true), target));
            threads.execute(() -> sendRequest(client -> searches.searchIndex(client, logs.getLatestValue()), target));
        }
    }

    /** Starts one write at every node, without waiting for the responses. */
    public void sendExtraWrites() {
        clients.forEach(target -> threads.execute(() -> sendRequest(registers::writeRegister, target)));
    }

    public long getTimeNanos() {
        return recorder.getTimeNanos();
    }

    /** Returns the number of recorded bulk requests with at least one rejected item. */
    public long getRejectedBulkCount() {
        return logs.getRejectedBulkCount();
    }

    public boolean hasModelCheck(String kind) {
        return recorder.hasModelCheck(kind);
    }

    public List<String> findWriteKindsAcknowledgedSince(long startNanos) {
        return progress.findKinds(true, startNanos);
    }

    private static JsonClient selectRandom(List<JsonClient> candidates) {
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    public void recordNote(String text) {
        if (running) {
            recorder.recordEvent(new Event.Note(recorder.getTimeNanos(), text));
        }
    }

    /** Waits until each kind of write has been sent after this call and acknowledged. */
    public void waitForWrites(Duration timeout) {
        long startNanos = recorder.getTimeNanos();
        Polling.retryUntilSuccess("writes are acknowledged", timeout, () -> {
            List<String> stalledKinds = progress.findKinds(false, startNanos);
            if (!stalledKinds.isEmpty()
                    || findWriteKindsAcknowledgedSince(startNanos).isEmpty()) {
                throw new IllegalStateException("stalled: " + stalledKinds);
            }
            return true;
        });
    }

    /** Stops the clients, waits for their last responses and closes the history file. */
    @Override
    public void close() throws IOException {
        running = false;
        threads.close();
        modelClients.forEach(ModelClient::recordState);
        modelClients.clear();
        recorder.close();
    }
}
