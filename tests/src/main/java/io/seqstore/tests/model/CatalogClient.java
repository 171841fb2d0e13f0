package io.seqstore.tests.model;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Recorder;
import io.seqstore.tests.history.Recorder.Exchange;
import io.seqstore.tests.http.JsonClient;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A sequential client that keeps replacing the index behind an alias: it creates the next generation, writes one
 * document to it, and moves the alias in the request that deletes the previous generation. Reads on any node must
 * reflect each acknowledged step.
 */
public final class CatalogClient {
    private enum Step {
        CREATE_INDEX,
        WRITE_DOCUMENT,
        MOVE_ALIAS
    }

    private final Recorder recorder;
    private final String alias;

    /** A request with an unknown outcome may create these generations again after their deletion. */
    private final Set<Long> uncertainGenerations = new HashSet<>();

    private Step nextStep = Step.CREATE_INDEX;

    /** The generation to which the alias was last moved, or 0. */
    private long generation;

    private boolean aliasMoveSent;

    public CatalogClient(Recorder recorder, String alias) {
        this.recorder = recorder;
        this.alias = alias;
    }

    /** Returns whether the request was answered. */
    public boolean sendNextRequest(JsonClient client) {
        return switch (generation == 0 ? 0 : ThreadLocalRandom.current().nextInt(5)) {
            case 0 -> runNextStep(client);
            case 1 -> checkAlias(client, "/_search");
            case 2 -> checkAlias(client, "/_doc/1");
            case 3 -> checkPattern(client);
            default -> checkDeletedIndex(client);
        };
    }

    private boolean runNextStep(JsonClient client) {
        long next = generation + 1;
        String path = "/" + formatIndex(next);
        boolean answered = switch (nextStep) {
            case CREATE_INDEX -> sendChange(client, "PUT", path, formatSettings(), "resource_already_exists_exception");
            case WRITE_DOCUMENT ->
                recorder.classifyResponse(recorder.sendRequest(
                                client, "PUT", path + "/_doc/1?refresh=true", "{\"generation\":" + next + "}"))
                        .isAcknowledged();
            case MOVE_ALIAS -> {
                aliasMoveSent = true;
                String removal =
                        generation == 0 ? "" : ",{\"remove_index\":{\"index\":\"" + formatIndex(generation) + "\"}}";
                String body = """
                        {"actions":[{"add":{"index":"%s","alias":"%s"}}%s]}""".formatted(formatIndex(next), alias, removal);
                yield sendChange(client, "POST", "/_aliases", body, "index_not_found_exception");
            }
        };
        if (!answered) {
            uncertainGenerations.add(next);
        } else if (nextStep == Step.MOVE_ALIAS) {
            generation = next;
            aliasMoveSent = false;
            nextStep = Step.CREATE_INDEX;
        } else {
            nextStep = nextStep == Step.CREATE_INDEX ? Step.WRITE_DOCUMENT : Step.MOVE_ALIAS;
        }
        return answered;
    }

    /** {@code repeatErrorType} is the response if an earlier attempt has taken effect. */
    private boolean sendChange(JsonClient client, String method, String path, String body, String repeatErrorType) {
        Exchange exchange = recorder.sendRequest(client, method, path, body);
        if (uncertainGenerations.contains(generation + 1)
                && exchange.body().at("/error/type").asText().equals(repeatErrorType)) {
            return true;
        }
        recorder.recordFailure(exchange);
        return exchange.status() == 200;
    }

    private boolean checkAlias(JsonClient client, String endpoint) {
        Exchange exchange = recorder.sendRequest(client, "GET", "/" + alias + endpoint, null);
        return recorder.checkResponse(exchange, "alias reads", body -> {
            List<Long> actual = parseGenerations(body);
            return aliasMoveSent && actual.equals(List.of(generation + 1))
                    ? null
                    : Differences.compareLists(List.of(generation), actual);
        });
    }

    private boolean checkPattern(JsonClient client) {
        Exchange exchange = recorder.sendRequest(client, "GET", "/" + alias + "-*/_search?size=1000", null);
        return recorder.checkResponse(exchange, "pattern searches", body -> {
            List<Long> actual = parseGenerations(body);
            boolean correct = (aliasMoveSent || actual.contains(generation))
                    && (nextStep != Step.MOVE_ALIAS || actual.contains(generation + 1))
                    && actual.stream().allMatch(found -> found >= generation || uncertainGenerations.contains(found));
            return correct ? null : "found " + actual + " at generation=" + generation + ", nextStep=" + nextStep;
        });
    }

    private boolean checkDeletedIndex(JsonClient client) {
        Exchange exchange = recorder.sendRequest(client, "GET", "/" + formatIndex(generation - 1) + "/_doc/1", null);
        if (exchange.status() != 200 && exchange.status() != 404) {
            recorder.recordFailure(exchange);
            return false;
        }
        // If the request that deleted the index failed, its copies may not know of the deletion yet.
        boolean correct = exchange.status() == 404
                || uncertainGenerations.contains(generation - 1)
                || uncertainGenerations.contains(generation);
        recorder.recordEvent(
                new Event.ModelCheck(exchange.call(), "deleted indices", correct ? null : "found " + exchange.body()));
        return true;
    }

    private static List<Long> parseGenerations(JsonNode response) {
        return response.findValues("generation").stream().map(JsonNode::asLong).toList();
    }

    /** With at most two copies, a partition often leaves all of them without a controller. */
    private String formatSettings() {
        return "{\"settings\":{\"index.number_of_replicas\":"
                + Math.min(1, recorder.getHeader().replicaCount()) + "}}";
    }

    private String formatIndex(long number) {
        return alias + "-" + number;
    }
}
