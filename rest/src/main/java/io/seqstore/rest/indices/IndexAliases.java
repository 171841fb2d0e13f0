package io.seqstore.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The aliases of each index in one metadata version. */
final class IndexAliases {
    /** An entry, and its slot in a list. */
    private static final long MEMBER_BYTES = 32;

    private final Map<String, List<Map.Entry<String, IndexGroup.Member>>> aliasesByIndex = new HashMap<>();
    private final Authorizer authorizer;

    /** Selects the aliases that {@code nameList} names, and charges them to {@code request}. */
    IndexAliases(ClusterMetadata metadata, List<String> nameList, RestRequest request) {
        authorizer = request.getAuthorizer();
        IndexGroup.ENTRIES.getValues(metadata).forEach((name, group) -> {
            if (!group.isDataStream() && Wildcards.isSelected(nameList, name)) {
                LargeResponses.reserveMemory(
                        request, MEMBER_BYTES * group.members().size());
                group.members()
                        .forEach(member -> aliasesByIndex
                                .computeIfAbsent(member.indexName(), _ -> new ArrayList<>())
                                .add(Map.entry(name, member)));
            }
        });
    }

    List<String> listNames(String indexName) {
        return aliasesByIndex.getOrDefault(indexName, List.of()).stream()
                .map(Map.Entry::getKey)
                .toList();
    }

    ObjectNode renderAliases(String indexName) {
        ObjectNode aliases = Json.MAPPER.createObjectNode();
        for (Map.Entry<String, IndexGroup.Member> alias : aliasesByIndex.getOrDefault(indexName, List.of())) {
            ObjectNode options = aliases.putObject(alias.getKey());
            IndexGroup.Member member = alias.getValue();
            // A shipper may check that its alias exists, but a filter can hold values of documents.
            if (member.filterJson() != null && authorizer.isAllowed(Privilege.VIEW_INDEX_METADATA, indexName)) {
                options.putRawValue("filter", new RawValue(member.filterJson()));
            }
            if (member.isWriteIndex() != null) {
                options.put("is_write_index", member.isWriteIndex());
            }
        }
        return aliases;
    }
}
