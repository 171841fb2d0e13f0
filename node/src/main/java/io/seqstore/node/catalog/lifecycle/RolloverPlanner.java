package io.seqstore.node.catalog.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.lifecycle.RolloverService.Request;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.transaction.ClockSample;
import io.seqstore.search.mapping.Mapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides the two transactions of a {@linkplain RolloverService rollover} from the metadata, without I/O. */
public final class RolloverPlanner {
    /** Set on a successor to {@code GROUP/NEW_INDEX_NAME/BODY_DIGEST/TEMPLATE_DIGEST} of the request that created it. It stays after the switch. */
    public static final String REQUEST_KEY = "index.lifecycle.rollover_request";

    /** The rollover has lost against another change, and starts again. */
    static final class WriteIndexChangedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private RolloverPlanner() {}

    /** Returns why a policy cannot create the successor of {@code source}, the write index of {@code groupName}, or null. */
    static @Nullable String findProblem(ClusterMetadata metadata, String groupName, IndexMetadata source) {
        try {
            previewSuccessor(
                    metadata, Request.ofPolicy(groupName, new RolloverConditions(List.of())), source, _ -> true);
            return null;
        } catch (StoreException failure) {
            return failure.getReason();
        }
    }

    static String previewSuccessor(
            ClusterMetadata metadata, Request request, IndexMetadata source, Predicate<String> isAllowed) {
        // This plan is never committed, so its dates do not matter.
        return planSuccessor(
                new IndexPlanner(metadata, IndexDefinition.EMPTY, () -> new ClockSample(0, 0, true, System.nanoTime())),
                request,
                source,
                isAllowed);
    }

    /** Returns whether {@code index} names {@code alias} as its rollover alias, or a rollover of that has created it. */
    public static boolean hasRolloverAlias(IndexMetadata index, String alias) {
        return alias.equals(index.settings().getValues().get(LifecyclePolicy.ROLLOVER_ALIAS_KEY))
                || isCreatedFor(index, alias);
    }

    /** Returns whether a rollover of {@code groupName} has created {@code index}. */
    static boolean isCreatedFor(IndexMetadata index, String groupName) {
        return index.settings().getValues().getOrDefault(REQUEST_KEY, "").startsWith(groupName + "/");
    }

    static Optional<String> findSuccessor(ClusterMetadata metadata, Request request, IndexMetadata source) {
        return metadata.getPendingSuccessors().stream()
                .filter(index -> isAdoptable(index, request, source) && hasCurrentTemplates(metadata, index, request))
                .map(IndexMetadata::name)
                .findFirst();
    }

    /** Returns whether {@code index} awaits its switch, and has the group, the name and any body that {@code request} asks for. */
    private static boolean isAdoptable(IndexMetadata index, Request request, IndexMetadata source) {
        String sourceId = index.settings().getValues().get(IndexSettings.ROLLOVER_SOURCE_ID_KEY);
        if (sourceId == null) {
            return false;
        }
        boolean hasSameSource = sourceId.equals(Long.toString(source.indexId()));
        String requestKey = index.settings().getValues().get(REQUEST_KEY);
        if (requestKey == null) {
            // Release 0.2.0 recorded no request, so only the name tells.
            return hasSameSource
                    && (IndexNames.getResourceName(index.name()).equals(request.groupName())
                            || index.name().equals(IndexNames.resolveDateMath(getProvidedName(request, source))));
        }
        return (hasSameSource || request.newIndexName() != null)
                && (request.definition().isEmpty()
                        ? requestKey.startsWith(formatTargetKey(request))
                        : requestKey.startsWith(formatRequestKey(request)));
    }

    /** A pending successor belongs to no group, so it misses the updates that accompany a change of its templates. */
    private static boolean hasCurrentTemplates(ClusterMetadata metadata, IndexMetadata successor, Request request) {
        IndexDefinition templates = IndexPlanner.getTemplateDefinition(metadata, successor.name());
        Map<String, String> settings = successor.settings().getValues();
        String requestKey = settings.get(REQUEST_KEY);
        if (requestKey != null) {
            return requestKey.endsWith(computeDigest(templates));
        }
        // Release 0.2.0 recorded no digest.
        IndexDefinition expected = templates.withOverrides(request.definition());
        boolean hasAliases = expected.aliases().entrySet().stream().allMatch(alias -> {
            IndexGroup group = IndexGroup.ENTRIES.findValue(
                    metadata, IndexNames.resolveDateMath(alias.getKey().replace("{index}", successor.name())));
            IndexGroup.Member member = group == null ? null : group.findMember(successor.name());
            return member != null && member.toOptions().equals(alias.getValue());
        });
        Map<String, String> expectedSettings = new HashMap<>(expected.settings());
        if (!expectedSettings
                .getOrDefault(ReplicaExpansion.SETTING_KEY, "false")
                .equals("false")) {
            expectedSettings.remove(IndexSettings.NUMBER_OF_REPLICAS.key());
        }
        return hasAliases
                && settings.entrySet().containsAll(expectedSettings.entrySet())
                && Objects.equals(
                        settings.get(LifecyclePolicy.POLICY_NAME_KEY),
                        expected.settings().get(LifecyclePolicy.POLICY_NAME_KEY))
                && Mapping.parse(successor.getMappingJson())
                        .toJson()
                        .without(Mapping.TYPED_SIBLINGS)
                        .equals(expected.composeMapping().toJson());
    }

    private static String computeDigest(IndexDefinition definition) {
        return UUID.nameUUIDFromBytes(definition.toString().getBytes(UTF_8)).toString();
    }

    private static IndexDefinition defineSuccessor(Request request, IndexMetadata source, IndexDefinition templates) {
        return request.definition()
                .withSetting(IndexSettings.ROLLOVER_SOURCE_ID_KEY, source.indexId())
                .withSetting(REQUEST_KEY, formatRequestKey(request) + computeDigest(templates));
    }

    private static String getProvidedName(Request request, IndexMetadata source) {
        return request.newIndexName() != null
                ? request.newIndexName()
                : IndexNames.incrementGeneration(
                        source.settings().getValues().getOrDefault(IndexPlanner.PROVIDED_NAME_KEY, source.name()));
    }

    static String planSuccessor(
            IndexPlanner planner, Request request, IndexMetadata source, Predicate<String> isAllowed) {
        requireWriteIndex(planner, request.groupName(), source);
        Optional<String> existing = findSuccessor(planner.getMetadata(), request, source);
        if (existing.isPresent()) {
            IndexResolver.checkAuthorization(
                    isAllowed, existing.get(), requireNonNullElse(request.newIndexName(), request.groupName()));
            return existing.get();
        }
        if (IndexGroup.isDataStream(planner.getMetadata(), request.groupName())) {
            if (request.newIndexName() != null) {
                throw StoreException.ofIllegalArgument(
                        "the new index of data stream [" + request.groupName() + "] cannot be named");
            }
            IndexDefinition templates =
                    IndexPlanner.getDataStreamDefinition(planner.getMetadata(), request.groupName());
            return planner.createBackingIndex(request.groupName(), defineSuccessor(request, source, templates));
        }
        String name = getProvidedName(request, source);
        // Release 0.2.0 stored date math without checking it against the creator's role.
        if (request.newIndexName() == null
                && !isAllowed.test(IndexNames.resolveDateMath(name))
                && IndexNames.findSuccessorPattern(source.name()) != null) {
            name = IndexNames.incrementGeneration(source.name());
        }
        while (request.newIndexName() == null
                && isTakenByGroup(planner, IndexNames.resolveDateMath(name), request.groupName())) {
            name = IndexNames.incrementGeneration(name);
        }
        IndexDefinition templates =
                IndexPlanner.getTemplateDefinition(planner.getMetadata(), IndexNames.resolveDateMath(name));
        String successorName = planner.createIndex(name, defineSuccessor(request, source, templates), isAllowed);
        if (planner.getGroup(request.groupName()).findMember(successorName) != null) {
            throw StoreException.ofIllegalArgument("rollover alias [" + request.groupName()
                    + "] must not be among the [aliases] of the new index or its template");
        }
        return successorName;
    }

    /** Returns whether a rollover skips {@code indexName}, as that of a pending successor or of a restored later generation. */
    private static boolean isTakenByGroup(IndexPlanner planner, String indexName, String groupName) {
        IndexMetadata index = planner.getMetadata().findIndex(indexName);
        if (index == null) {
            return false;
        }
        IndexGroup.Member member = planner.getGroup(groupName).findMember(indexName);
        Map<String, String> settings = index.settings().getValues();
        return isCreatedFor(index, groupName)
                || (member != null && member.origin() != null)
                || (settings.containsKey(IndexSettings.ROLLOVER_SOURCE_ID_KEY) && !settings.containsKey(REQUEST_KEY));
    }

    private static String formatTargetKey(Request request) {
        return request.groupName() + "/" + requireNonNullElse(request.newIndexName(), "") + "/";
    }

    private static String formatRequestKey(Request request) {
        return formatTargetKey(request) + computeDigest(request.definition()) + "/";
    }

    private static IndexGroup requireWriteIndex(IndexPlanner planner, String groupName, IndexMetadata source) {
        IndexGroup group = planner.getGroup(groupName);
        if (!group.hasWriteIndex(source.name()) || planner.getMetadata().findIndex(source.indexId()) == null) {
            throw new WriteIndexChangedException();
        }
        return group;
    }

    static void planSwitch(IndexPlanner planner, Request request, IndexMetadata source, String successorName) {
        String groupName = request.groupName();
        IndexGroup group = requireWriteIndex(planner, groupName, source);
        IndexMetadata successor = planner.getMetadata().findIndex(successorName);
        // A named successor cannot be replaced, and this request has found its templates current.
        if (successor == null
                || !isAdoptable(successor, request, source)
                || (request.newIndexName() == null
                        && !hasCurrentTemplates(planner.getMetadata(), successor, request))) {
            throw new WriteIndexChangedException();
        }
        if (group.isDataStream()) {
            planner.appendBackingIndex(groupName, successorName);
            DataStreamLifecycle.planRollover(planner, source, successor);
        } else {
            planner.rollOverAlias(groupName, successorName);
        }
        planner.addChange(new MetadataChange.UpdateSettings(
                successor.indexId(),
                planner.createDateSettings(LifecyclePolicy.START_DATE),
                List.of(IndexSettings.ROLLOVER_SOURCE_ID_KEY)));
        Map<String, String> rolloverDate = new HashMap<>(planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE));
        // A primary that was cut off just now still accepts writes, and this node can stop before it learns of that.
        rolloverDate.put(LifecyclePolicy.UNCONFIRMED_DATE_KEY, "true");
        planner.addChange(new MetadataChange.UpdateSettings(source.indexId(), rolloverDate, List.of()));
    }
}
