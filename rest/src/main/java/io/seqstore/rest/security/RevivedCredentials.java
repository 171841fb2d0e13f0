package io.seqstore.rest.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.node.catalog.transaction.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the users, roles and keys whose last change is among lost metadata. Each node deletes those that it knows of, and commits
 * a report with the deletions. Half of the {@link LeaseQuorum} has confirmed each revocation, so none is missed once more than half
 * has reported from the disk that it had then. The quorum entry is not written until then, and its next version marks the end of the check.
 */
final class RevivedCredentials {
    static final EntryType<JsonNode> REPORTS = new EntryType<>("credential_report", JsonNode.class);

    /** In a report: the lost metadata had a later quorum, so a majority of the stored one proves nothing. */
    private static final String QUORUM_LOST_KEY = "quorum_lost";

    private static final Logger LOGGER = LoggerFactory.getLogger(RevivedCredentials.class);

    private RevivedCredentials() {}

    /** Returns whether {@code metadata} may hold a credential that was revoked. */
    static boolean isCheckPending(ClusterMetadata metadata) {
        long lossVersion = findLossVersion(metadata);
        return lossVersion > 0 && lossVersion > LeaseQuorum.ENTRIES.getVersion(metadata, LeaseQuorum.KEY.name());
    }

    /** Returns the registered nodes without a report that may hold the only remaining record of a revocation. */
    static List<String> listAwaitedNodes(ClusterMetadata metadata, LeaseQuorum quorum) {
        boolean isQuorumLost = REPORTS.getValues(metadata).entrySet().stream()
                .anyMatch(report -> hasReported(metadata, report.getKey())
                        && report.getValue().has(QUORUM_LOST_KEY));
        Stream<String> witnesses = isQuorumLost
                ? metadata.getNodes().stream()
                        .filter(node -> node.descriptor().hasDataRole())
                        .map(NodeMetadata::name)
                : Stream.of(quorum.members(), quorum.previousMembers())
                        .filter(members -> 2 * countOriginalDisks(metadata, members) <= members.size())
                        .flatMap(List::stream);
        return witnesses.filter(name -> isAwaited(metadata, name)).distinct().toList();
    }

    /** Counts the members that have reported, except those whose disk is new or old, since that lacks what they confirmed. */
    private static long countOriginalDisks(ClusterMetadata metadata, List<String> members) {
        return members.stream()
                .flatMap(name -> Stream.ofNullable(metadata.findNode(name)))
                .filter(node -> !isAwaited(metadata, node.name())
                        && Command.AcceptMetadataLoss.precedesLastLoss(metadata, node.oldestTrustedIncarnation()))
                .count();
    }

    /** Release 0.3.0 deletes without a report, and a removed node is not awaited. */
    private static boolean isAwaited(ClusterMetadata metadata, String nodeName) {
        return !hasReported(metadata, nodeName)
                && FeatureLevels.isSupportedByNode(metadata, nodeName, Release.FEATURE_LEVEL_0_4_0);
    }

    /**
     * Confirmed metadata lacks an announced change only after a loss. The new state of the entry is unknown, so it is deleted.
     *
     * @param isSecured false to omit the report, which nothing would delete
     */
    static List<MetadataChange> planDeletions(
            ClusterMetadata metadata, CredentialVersions versions, String nodeName, boolean isSecured) {
        List<MetadataChange> changes = new ArrayList<>();
        Stream.of(SecurityEntries.USERS, SecurityEntries.ROLES, SecurityEntries.API_KEYS)
                .flatMap(type -> metadata.getEntries(type.getKind()).stream())
                // A later change, which is announced meanwhile, makes the commit conflict.
                .filter(entry -> versions.isOutdated(metadata, entry.key()))
                .forEach(entry -> {
                    LOGGER.warn(
                            "deleting {} [{}]: its last change was lost",
                            entry.key().kind(),
                            entry.name());
                    changes.add(new MetadataChange.DeleteEntry(entry.key().kind(), entry.name(), entry.version()));
                });
        if (isSecured && isCheckPending(metadata) && !hasReported(metadata, nodeName)) {
            ObjectNode report = Json.MAPPER.createObjectNode();
            if (versions.isOutdated(metadata, LeaseQuorum.KEY)) {
                report.put(QUORUM_LOST_KEY, true);
            }
            changes.add(REPORTS.createChange(metadata, nodeName, report));
            changes.add(LeaseQuorum.createCondition(metadata));
        }
        return changes;
    }

    private static boolean hasReported(ClusterMetadata metadata, String nodeName) {
        return REPORTS.getVersion(metadata, nodeName) > findLossVersion(metadata);
    }

    private static long findLossVersion(ClusterMetadata metadata) {
        long version = 0;
        for (MetadataEntry loss : metadata.getEntries(Command.AcceptMetadataLoss.ENTRY_KIND)) {
            version = Math.max(version, loss.version());
        }
        return version;
    }
}
