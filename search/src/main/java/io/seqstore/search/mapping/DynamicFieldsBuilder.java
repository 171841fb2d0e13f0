package io.seqstore.search.mapping;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Extends the dynamic fields of a catalog. A shard uses it to derive proposals, and the deciding node to accept them, so
 * both apply the same rules. Not thread-safe.
 */
public final class DynamicFieldsBuilder {
    private final MappedFields catalog;
    private final DynamicFields decidedFields;
    private final NavigableMap<String, List<FieldMapping>> changedVariants = new TreeMap<>();
    private final List<FieldMapping> containers;
    private final List<FieldProposal> acceptedProposals = new ArrayList<>();
    private int pathCount;
    private long pathBytes;
    private long definitionBytes;

    public DynamicFieldsBuilder(MappedFields catalog) {
        this.catalog = catalog;
        decidedFields = catalog.getDynamicFields();
        containers = new ArrayList<>(decidedFields.getContainers());
        pathCount = decidedFields.getFields().size();
        pathBytes = decidedFields.getPathBytes();
        definitionBytes = decidedFields.getDefinitionBytes();
    }

    public MappedFields getCatalog() {
        return catalog;
    }

    public List<FieldMapping> getVariants(String path) {
        List<FieldMapping> variants = changedVariants.get(path);
        return variants != null ? variants : decidedFields.getVariants(path);
    }

    /** Returns the types that decide what happens to the paths below them. The list only grows. */
    public List<FieldMapping> getContainers() {
        return containers;
    }

    /** Returns the proposals that added a variant, in order. */
    public List<FieldProposal> getProposals() {
        return List.copyOf(acceptedProposals);
    }

    /** As {@link MappedFields#isPastLimit}, counting the added fields. */
    public boolean isPastLimit(String path) {
        return isLimitReached() && !hasDefinition(path);
    }

    public boolean isLimitReached() {
        return catalog.isLimitReached(pathCount, pathBytes, definitionBytes);
    }

    /** Returns whether {@code path} can never become a container, which would change how the values below it are indexed. */
    public boolean excludesContainer(String path) {
        Mapping mapping = catalog.getMapping();
        return hasPathWithPrefix(path + ".")
                || (mapping.getField(path) == null && (mapping.isDefined(path) || mapping.isSiblingPath(path)));
    }

    /** As {@link MappedFields#listTypedSiblingPaths}, counting the added fields. */
    public boolean isTypedSibling(String path) {
        return catalog.isTypedSibling(path, getVariants(path));
    }

    public boolean hasDefinition(String path) {
        return changedVariants.containsKey(path) || catalog.hasDefinition(path);
    }

    /** Adds {@code field} as the next variant of its path if it can be one, and returns whether it did. */
    public boolean proposeField(FieldMapping field, long timestampMillis) {
        return !isPastLimit(field.name()) && addVariant(createProposal(field.intern(), timestampMillis));
    }

    /** Adds the proposed variant if its assumptions hold and the field limit permits, and returns whether it did. */
    public boolean acceptProposal(FieldProposal proposal) {
        return !isPastLimit(proposal.field().name()) && addVariant(proposal);
    }

    /**
     * Adds a field that a snapshot or a shard of release 0.1.0 recorded, if it is the first of its path. Such a field
     * keeps its type past the field limit. That release also recorded the keys of flattened fields.
     */
    public void addRecordedField(FieldMapping field) {
        FieldProposal proposal = createProposal(field, 0);
        FieldMapping enclosingField = Objects.requireNonNullElse(
                catalog.getMapping().findEnclosingField(field.name()),
                Objects.requireNonNullElse(proposal.container(), MappedFields.IGNORED));
        boolean isKey = enclosingField.isFlattened() && !catalog.getMapping().hasTypedSiblings();
        if (proposal.isNewPath() && !isKey && pathBytes < MappedFields.MAX_PATH_BYTES) {
            addVariant(proposal);
        }
    }

    /** Returns whether the values that were indexed as {@code proposal} says are indexed correctly. */
    public boolean confirmsProposal(FieldProposal proposal) {
        return getVariants(proposal.field().name()).contains(proposal.field()) && holdsAssumptions(proposal);
    }

    public DynamicFields build() {
        List<DynamicField> fields = new ArrayList<>(decidedFields.getFields());
        fields.removeIf(field -> changedVariants.containsKey(field.getPath()));
        changedVariants.values().forEach(variants -> fields.add(DynamicField.of(variants)));
        return new DynamicFields(fields);
    }

    private FieldProposal createProposal(FieldMapping field, long timestampMillis) {
        return new FieldProposal(field, getTypeAfterAdding(field), findContainer(field.name()), timestampMillis);
    }

    private FieldMapping getTypeAfterAdding(FieldMapping field) {
        List<FieldMapping> variants = getVariants(field.name());
        return variants.isEmpty() ? field : variants.getFirst();
    }

    private boolean holdsAssumptions(FieldProposal proposal) {
        return proposal.type().equals(getTypeAfterAdding(proposal.field()))
                && Objects.equals(
                        proposal.container(), findContainer(proposal.field().name()));
    }

    private boolean addVariant(FieldProposal proposal) {
        FieldMapping field = proposal.field();
        List<FieldMapping> variants = new ArrayList<>(getVariants(field.name()));
        if (!holdsAssumptions(proposal) || variants.stream().anyMatch(variant -> variant.kind() == field.kind())) {
            return false;
        }
        if (variants.isEmpty()) {
            // The operation precedes a mapping version that defines the path, or makes it a flattened key.
            FieldMapping explicitField = catalog.getMapping().getField(field.name());
            if ((explicitField != null && !explicitField.equals(field)) || catalog.isKeyOnly(field.name())) {
                return false;
            }
            if (field.isContainer()) {
                if (excludesContainer(field.name())) {
                    return false;
                }
                containers.add(field);
            }
            pathCount++;
            pathBytes += DynamicFields.countPathBytes(field.name());
        }
        definitionBytes += field.estimateExcessBytes();
        variants.add(field);
        changedVariants.put(field.name(), variants);
        return acceptedProposals.add(proposal);
    }

    private boolean hasPathWithPrefix(String prefix) {
        String nextPath = changedVariants.ceilingKey(prefix);
        return (nextPath != null && nextPath.startsWith(prefix)) || decidedFields.hasPathWithPrefix(prefix);
    }

    private @Nullable FieldMapping findContainer(String path) {
        for (String parent = Mapping.getParentPath(path);
                !parent.isEmpty() && !containers.isEmpty();
                parent = Mapping.getParentPath(parent)) {
            List<FieldMapping> variants = getVariants(parent);
            if (!variants.isEmpty() && variants.getFirst().isContainer()) {
                return variants.getFirst();
            }
        }
        return null;
    }
}
