package io.seqstore.node.snapshot.restore;

import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.lifecycle.ModelCatalog;
import io.seqstore.node.snapshot.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The transactions of one restore on a {@link ModelCatalog}, with one index in each. */
public final class ModelRestore {
    private final ModelCatalog catalog;
    private final RestorePlan plan;

    public ModelRestore(ModelCatalog catalog, Snapshot snapshot, List<Integer> indexNumbers, IndexRenaming renaming) {
        this.catalog = catalog;
        plan = new RestoreRequest(
                        "repository",
                        snapshot.name(),
                        snapshot.uuid(),
                        indexNumbers,
                        renaming,
                        /* includeAliases= */ true,
                        null,
                        null)
                .createPlan(snapshot, /* includeGlobalState= */ false);
    }

    /** Returns whether all indices exist afterwards. */
    public boolean createNextIndex() {
        AtomicBoolean isComplete = new AtomicBoolean();
        catalog.commitPlan(null, planner -> isComplete.set(plan.addChanges(planner, 1)));
        return isComplete.get();
    }

    public List<IndexMetadata> listIncompleteIndices() {
        return catalog.getMetadata().getIndices().stream()
                .filter(plan::isIncomplete)
                .toList();
    }

    public void completeIndices() {
        for (IndexMetadata index : listIncompleteIndices()) {
            catalog.commitPlan(
                    null,
                    planner -> plan.planCompletion(
                                    planner.getMetadata(), plan.selectIndices().get(index.name()), index)
                            .forEach(planner::addChange));
        }
    }
}
