package io.seqstore.node.catalog.name;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An alias or a data stream. Both are one kind of metadata entry, so they cannot share a name.
 *
 * @param members never empty in the metadata; a data stream's last member is its write index
 */
public record IndexGroup(boolean isDataStream, List<Member> members) {
    public static final EntryType<IndexGroup> ENTRIES = new EntryType<>("index_group", IndexGroup.class);

    /** What a restore records of a member. Release 0.3.0 drops it when it edits the group, after which the write index stays. */
    public enum Origin {
        /** Restored, and not the write index of its snapshot. */
        RESTORED,
        RESTORED_WRITE_INDEX,
        /** The write index that a restore found, and to which it gave {@code is_write_index}. */
        LIVE
    }

    /**
     * @param isWriteIndex null if unspecified, in which case an alias's only member is its write index
     * @param filterJson the query that restricts reads through the alias, or null
     * @param origin null unless a restore was the last to set this member
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Member(
            String indexName,
            @Nullable Boolean isWriteIndex,
            @Nullable String filterJson,
            @Nullable Origin origin) {
        public Member(String indexName, @Nullable Boolean isWriteIndex, @Nullable String filterJson) {
            this(indexName, isWriteIndex, filterJson, null);
        }

        public Member withOrigin(@Nullable Origin newOrigin) {
            return new Member(indexName, isWriteIndex, filterJson, newOrigin);
        }

        public Member withWriteIndex(boolean newValue) {
            return new Member(indexName, newValue, filterJson, origin);
        }

        public AliasOptions toOptions() {
            return new AliasOptions(isWriteIndex, filterJson);
        }
    }

    public static boolean isDataStream(ClusterMetadata metadata, String name) {
        IndexGroup group = ENTRIES.findValue(metadata, name);
        return group != null && group.isDataStream;
    }

    /** Returns, by name, the groups that have {@code indexName}. A backing index has no aliases, so it needs no scan. */
    public static Map<String, IndexGroup> findGroups(ClusterMetadata metadata, String indexName) {
        String streamName = IndexNames.getResourceName(indexName);
        IndexGroup stream = ENTRIES.findValue(metadata, streamName);
        if (stream != null && stream.isDataStream && stream.findMember(indexName) != null) {
            return Map.of(streamName, stream);
        }
        Map<String, IndexGroup> groups = ENTRIES.getValues(metadata);
        groups.values().removeIf(group -> group.findMember(indexName) == null);
        return groups;
    }

    public IndexGroup withoutOrigins() {
        return new IndexGroup(
                isDataStream,
                members.stream().map(member -> member.withOrigin(null)).toList());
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

    public Member requireWriteMember(String groupName) {
        Member member = findWriteMember();
        if (member == null) {
            throw StoreException.ofIllegalArgument("no write index is defined for alias [" + groupName + "]");
        }
        return member;
    }

    public boolean hasWriteIndex(String indexName) {
        Member member = findWriteMember();
        return member != null && member.indexName.equals(indexName);
    }

    public IndexGroup withMember(Member member) {
        List<Member> updated = new ArrayList<>(withoutMember(member.indexName).members);
        updated.add(member);
        return new IndexGroup(isDataStream, updated);
    }

    public IndexGroup withoutMember(String indexName) {
        return new IndexGroup(
                isDataStream,
                members.stream()
                        .filter(member -> !member.indexName.equals(indexName))
                        .toList());
    }
}
