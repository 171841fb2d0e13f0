package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Policy;
import io.seqstore.node.catalog.lifecycle.ExpiryChecker.Retention;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Random histories of policies, templates, retentions, rollovers, removals, restores, delayed transactions and cut-off nodes. No index is
 * deleted unless {@link ExpiryChecker} permits it, and in the end every index that has rolled over expires.
 */
class ExpirySimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("seqstore.expiry.seed_count", 300);
    private static final int STEP_COUNT = 250;
    private static final List<String> POLICY_NAMES = List.of(LifecyclePolicy.BUILT_IN_NAME, "other");

    @Test
    void deletesOnlyWhatClientsAskFor() {
        Set<ModelStream.Event> events = EnumSet.noneOf(ModelStream.Event.class);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            History history = new History(seed);
            try {
                history.runSteps();
                history.checkFinalExpiry();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed=" + seed + " failed after " + history.operations, failure);
            }
            events.addAll(history.stream.events);
        }
        assertThat(events).containsExactlyInAnyOrder(ModelStream.Event.values());
    }

    private enum Operation {
        PUT_POLICY(2),
        PUT_TEMPLATE(1),
        PUT_PLAIN_TEMPLATE(1),
        SET_RETENTION(2),
        ATTACH_POLICY(2),
        SET_BLOCK(1),
        SET_SKIP(1),
        CREATE_STREAM(1),
        ROLL_OVER(5),
        ROLL_OVER_DURING_ISOLATION(1),
        REMOVE_MEMBER(1),
        WRITE_TO_STREAM(10),
        WRITE_TO_INDEX(6),
        REFRESH_COORDINATOR(3),
        SET_ISOLATION(3),
        ADVANCE_CLOCK(6),
        TAKE_SNAPSHOT(5),
        UPLOAD_ARCHIVE(3),
        BEGIN_RESTORE(2),
        ADVANCE_RESTORE(6),
        PLAN_STEPS(8),
        COMMIT_STEP(8),
        RUN_POLL(5);

        final int weight;

        Operation(int weight) {
            this.weight = weight;
        }
    }

    private static final class History {
        private static final List<Operation> WEIGHTED_OPERATIONS = EnumSet.allOf(Operation.class).stream()
                .flatMap(operation -> IntStream.range(0, operation.weight).mapToObj(_ -> operation))
                .toList();

        final ModelStream stream;
        final List<Operation> operations = new ArrayList<>();
        private final Random random;
        private final List<ModelStream.Backup> backups = new ArrayList<>();
        private final List<Runnable> plannedSteps = new ArrayList<>();

        History(int seed) {
            random = new Random(seed);
            stream = new ModelStream(seed % 4 == 0 ? Release.FEATURE_LEVEL_0_4_0 : Release.FEATURE_LEVEL_0_5_0);
        }

        void runSteps() {
            POLICY_NAMES.forEach(name -> stream.putPolicy(name, createPolicy()));
            if (random.nextBoolean()) {
                stream.putTemplate(createTemplate());
            }
            stream.createStream();
            for (int step = 0; step < STEP_COUNT; step++) {
                operations.add(selectElement(WEIGHTED_OPERATIONS));
                runUnlessRefused(() -> applyOperation(operations.getLast()));
            }
        }

        private static void runUnlessRefused(Runnable request) {
            try {
                request.run();
            } catch (StoreException refusal) {
                assertThat(refusal.getStatus()).as(refusal.getReason()).isIn(400, 404, 503);
            }
        }

        private void applyOperation(Operation operation) {
            boolean exists = !stream.listMembers().isEmpty();
            IndexMetadata index = stream.listIndices().isEmpty() ? null : selectElement(stream.listIndices());
            switch (operation) {
                case PUT_POLICY -> stream.putPolicy(selectElement(POLICY_NAMES), createPolicy());
                case PUT_TEMPLATE -> stream.putTemplate(createTemplate());
                case PUT_PLAIN_TEMPLATE -> stream.putPlainTemplate(selectElement(POLICY_NAMES), random.nextBoolean());
                case CREATE_STREAM -> stream.createStream();
                case WRITE_TO_STREAM -> stream.writeToStream(random.nextInt(ModelStream.SHARD_COUNT));
                case REFRESH_COORDINATOR -> stream.refreshCoordinator();
                case SET_ISOLATION -> stream.setIsolated(random.nextInt(4) == 0);
                case ADVANCE_CLOCK -> stream.advanceDays(random.nextInt(5));
                case TAKE_SNAPSHOT -> backups.add(stream.takeSnapshot());
                case BEGIN_RESTORE -> beginRestore();
                case ADVANCE_RESTORE -> runIf(stream.isRestoring(), stream::advanceRestore);
                case SET_RETENTION -> runIf(exists, () -> stream.setRetention(createRetention()));
                case ROLL_OVER -> runIf(exists, stream::rollOverStream);
                case ROLL_OVER_DURING_ISOLATION -> runIf(exists, stream::rollOverDuringIsolation);
                case COMMIT_STEP ->
                    runIf(
                            !plannedSteps.isEmpty(),
                            () -> plannedSteps
                                    .remove(random.nextInt(plannedSteps.size()))
                                    .run());
                case RUN_POLL -> stream.listIndices().forEach(this::runStepsAroundWrite);
                default -> runIf(index != null, () -> applyIndexOperation(operation, index));
            }
        }

        private void applyIndexOperation(Operation operation, IndexMetadata index) {
            switch (operation) {
                case ATTACH_POLICY -> stream.attachPolicy(index, selectElement(POLICY_NAMES), random.nextBoolean());
                case SET_BLOCK ->
                    stream.updateSettings(
                            index, Map.of(IndexSettings.BLOCKS_WRITE.key(), "" + (random.nextInt(3) == 0)));
                case SET_SKIP ->
                    stream.updateSettings(index, Map.of(LifecyclePolicy.SKIP.key(), "" + (random.nextInt(3) == 0)));
                case REMOVE_MEMBER -> stream.removeMember(index);
                case WRITE_TO_INDEX -> stream.writeToIndex(index, random.nextInt(ModelStream.SHARD_COUNT));
                case UPLOAD_ARCHIVE -> stream.uploadArchive(index);
                case PLAN_STEPS -> plannedSteps.addAll(stream.planSteps(index));
                default -> throw new IllegalArgumentException("operation=" + operation + " takes no index");
            }
        }

        private void runStepsAroundWrite(IndexMetadata index) {
            List<Runnable> commits = stream.planSteps(index);
            runIf(random.nextInt(4) == 0, () -> stream.writeToIndex(index, 0));
            commits.forEach(Runnable::run);
        }

        private static void runIf(boolean isPossible, Runnable action) {
            if (isPossible) {
                action.run();
            }
        }

        private void beginRestore() {
            if (backups.isEmpty() || stream.isRestoring()) {
                return;
            }
            if (random.nextBoolean()) {
                stream.deleteAllIndices();
            }
            ModelStream.Backup backup = selectElement(backups);
            stream.beginRestore(
                    backup,
                    IntStream.range(0, backup.snapshot().indices().size())
                            .filter(number -> stream.getMetadata()
                                                    .findIndex(backup.snapshot()
                                                            .indices()
                                                            .get(number)
                                                            .name())
                                            == null
                                    && random.nextInt(4) > 0)
                            .boxed()
                            .toList());
        }

        void checkFinalExpiry() {
            stream.setIsolated(false);
            while (stream.isRestoring()) {
                runUnlessRefused(stream::advanceRestore);
            }
            stream.putPolicy(
                    "final",
                    new Policy(
                            2,
                            /* archives= */ random.nextBoolean(),
                            /* keepsArchive= */ true,
                            /* waitsForSnapshot= */ true));
            for (IndexMetadata index : stream.listIndices()) {
                stream.attachPolicy(index, "final", /* prefersPolicy= */ true);
                stream.updateSettings(index, Map.of(LifecyclePolicy.SKIP.key(), "false"));
            }
            for (int round = 0; round < 5; round++) {
                stream.advanceDays(2);
                stream.takeSnapshot();
                stream.runPoll();
                stream.listIndices().forEach(stream::uploadArchive);
            }
            List<String> members = stream.listMembers();
            assertThat(stream.listIndices())
                    .extracting(IndexMetadata::name)
                    .isEqualTo(members.subList(Math.max(0, members.size() - 1), members.size()));
        }

        private Policy createPolicy() {
            return new Policy(selectDays(), random.nextBoolean(), random.nextBoolean(), random.nextBoolean());
        }

        private ModelStream.Template createTemplate() {
            return new ModelStream.Template(
                    random.nextInt(3) == 0 ? null : selectElement(POLICY_NAMES),
                    random.nextBoolean(),
                    createRetention());
        }

        private @Nullable Retention createRetention() {
            return random.nextInt(3) == 0
                    ? null
                    : new Retention(random.nextInt(4) > 0, selectElement(List.of(1, 3, 20)));
        }

        private int selectDays() {
            return selectElement(List.of(1, 1, 3, 3, 20, ExpiryChecker.UNLIMITED_DAYS));
        }

        private <T> T selectElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }
}
