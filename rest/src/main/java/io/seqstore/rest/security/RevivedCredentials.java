package io.seqstore.rest.security;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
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
 * has reported. The quorum entry is not written until then, and its next version marks the end of the check.
 */
final class RevivedCredentials {
    static final EntryType<JsonNode> REPORTS = new EntryType<>("credential_report", JsonNode.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(RevivedCredentials.class);

    private RevivedCredentials() {}

    /** Returns whether {@code metadata} may hold a credential that was revoked. */
    static boolean isCheckPending(ClusterMetadata metadata) {
        long lossVersion = findLossVersion(metadata);
        return lossVersion > 0 && lossVersion > LeaseQuorum.ENTRIES.getVersion(metadata, LeaseQuorum.KEY.name());
    }

    /** Returns the nodes without a report in each set of {@code quorum} in which at most half of the registered nodes have one. */
    static List<String> listAwaitedNodes(ClusterMetadata metadata, LeaseQuorum quorum) {
        return Stream.of(quorum.members(), quorum.previousMembers())
                .flatMap(members -> {
                    List<String> registered = members.stream()
                            .filter(name -> metadata.findNode(name) != null)
                            .toList();
                    // Release 0.3.0 deletes without a report.
                    List<String> awaited = registered.stream()
                            .filter(name -> !hasReported(metadata, name)
                                    && FeatureLevels.isSupportedByNode(metadata, name, Release.FEATURE_LEVEL_0_4_0))
                            .toList();
                    return 2 * awaited.size() < registered.size() ? Stream.empty() : awaited.stream();
                })
                .distinct()
                .toList();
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
            changes.add(REPORTS.createChange(metadata, nodeName, Json.MAPPER.createObjectNode()));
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
