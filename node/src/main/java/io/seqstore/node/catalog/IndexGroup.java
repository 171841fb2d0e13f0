package io.seqstore.node.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An alias or a data stream. Both are one kind of metadata entry, so they cannot share a name.
 *
 * @param members never empty in the metadata; a data stream's last member is its write index
 */
public record IndexGroup(boolean isDataStream, List<Member> members) {
    public static final EntryType<IndexGroup> ENTRIES = new EntryType<>("index_group", IndexGroup.class);

    /**
     * @param isWriteIndex null if unspecified, in which case an alias's only member is its write index
     * @param filterJson the query that restricts reads through the alias, or null
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Member(
            String indexName,
            @Nullable Boolean isWriteIndex,
            @Nullable String filterJson) {
        public AliasOptions toOptions() {
            return new AliasOptions(isWriteIndex, filterJson);
        }
    }

    public static boolean isDataStream(ClusterMetadata metadata, String name) {
        IndexGroup group = ENTRIES.findValue(metadata, name);
        return group != null && group.isDataStream;
    }

    public List<String> listIndexNames() {
        return members.stream().map(Member::indexName).toList();
    }

    public @Nullable Member findMember(String indexName) {
        return members.stream()
                .filter(member -> member.indexName.equals(indexName))
                .findAny()
                .orElse(null);
    }

    public @Nullable Member findWriteMember() {
        if (isDataStream || (members.size() == 1 && members.getFirst().isWriteIndex == null)) {
            return members.getLast();
        }
        return members.stream()
                .filter(member -> Boolean.TRUE.equals(member.isWriteIndex))
                .findAny()
                .orElse(null);
    }

    Member requireWriteMember(String groupName) {
        Member member = findWriteMember();
        if (member == null) {
            throw StoreException.ofIllegalArgument("no write index is defined for alias [" + groupName + "]");
        }
        return member;
    }

    boolean hasWriteIndex(String indexName) {
        Member member = findWriteMember();
        return member != null && member.indexName.equals(indexName);
    }

    IndexGroup withMember(Member member) {
        List<Member> updated = new ArrayList<>(withoutMember(member.indexName).members);
        updated.add(member);
        return new IndexGroup(isDataStream, updated);
    }

    IndexGroup withoutMember(String indexName) {
        return new IndexGroup(
                isDataStream,
                members.stream()
                        .filter(member -> !member.indexName.equals(indexName))
                        .toList());
    }
}
