package io.seqstore.rest.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevivedCredentialsTest {
    private static final long LOSS_VERSION = 10_000_100;
    private static final LeaseQuorum QUORUM = new LeaseQuorum(List.of("0", "1", "2", "3", "4"), List.of(), List.of());

    private enum Member {
        REPORTED,
        REPORTED_FROM_NEW_DISK,
        ABSENT,
        REMOVED
    }

    /** Any three of the five members can have confirmed a revocation. */
    @Test
    void awaitsAnAbsentNodeExactlyIfNoReportedDiskNeedHaveTheRevocation() {
        for (int combination = 0; combination < 1 << 10; combination++) {
            int bits = combination;
            List<Member> members = IntStream.range(0, 5)
                    .mapToObj(index -> List.of(Member.values()).get((bits >> (2 * index)) & 3))
                    .toList();
            boolean mayMissRevocation =
                    members.stream().filter(member -> member != Member.REPORTED).count() >= 3;

            assertThat(RevivedCredentials.listAwaitedNodes(createMetadata(members, "{}"), QUORUM))
                    .as("members=%s", members)
                    .isEqualTo(QUORUM.members().stream()
                            .filter(name -> mayMissRevocation && members.get(Integer.parseInt(name)) == Member.ABSENT)
                            .toList());
        }
    }

    @Test
    void awaitsEveryDataNodeIfTheLostMetadataHadAnotherQuorum(@TempDir Path directory) {
        List<Member> members = List.of(
                Member.REPORTED, Member.REPORTED, Member.REPORTED, Member.REPORTED, Member.ABSENT, Member.ABSENT);
        var versions = new CredentialVersions(new LocalDisk(), directory.resolve("versions"));
        assertThat(RevivedCredentials.listAwaitedNodes(createMetadata(members, planReport(versions)), QUORUM))
                .isEmpty();

        versions.recordVersions(Map.of(LeaseQuorum.KEY, 60L));

        assertThat(RevivedCredentials.listAwaitedNodes(createMetadata(members, planReport(versions)), QUORUM))
                .containsExactly("4", "5");
    }

    private static String planReport(CredentialVersions versions) {
        List<MetadataChange> changes = RevivedCredentials.planDeletions(
                createMetadata(List.of(Member.ABSENT), "{}"), versions, "0", /* isSecured= */ true);
        return ((MetadataChange.PutEntry) changes.getFirst()).json();
    }

    private static ClusterMetadata createMetadata(List<Member> members, String reportJson) {
        List<NodeMetadata> nodes = new ArrayList<>();
        List<MetadataEntry> entries = new ArrayList<>(List.of(
                new MetadataEntry(LeaseQuorum.KEY, 50, "{}"),
                new MetadataEntry(new EntryKey(Command.AcceptMetadataLoss.ENTRY_KIND, "1"), LOSS_VERSION, "{}")));
        for (int index = 0; index < members.size(); index++) {
            String name = Integer.toString(index);
            Member member = members.get(index);
            if (member == Member.REPORTED || member == Member.REPORTED_FROM_NEW_DISK) {
                entries.add(new MetadataEntry(RevivedCredentials.REPORTS.getKey(name), LOSS_VERSION + 1, reportJson));
            }
            if (member != Member.REMOVED) {
                Endpoint endpoint = new Endpoint("127.0.0.1", 9300 + index);
                long incarnation = 10_000_010L + index;
                nodes.add(new NodeMetadata(
                        new NodeDescriptor(name, "rack", "host", endpoint, endpoint, false, true),
                        incarnation,
                        member == Member.REPORTED_FROM_NEW_DISK ? incarnation : 1L + index,
                        incarnation,
                        NodeState.LIVE,
                        0,
                        false,
                        DiskState.NORMAL,
                        false));
            }
        }
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, LOSS_VERSION + 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), entries, List.of()));
    }
}
