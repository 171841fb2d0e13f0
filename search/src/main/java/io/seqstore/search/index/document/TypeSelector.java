package io.seqstore.search.index.document;

import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.DynamicRules;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.FieldProposal;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects the fields for the unmapped values of consecutive operations: the decided ones, or else new ones, which it
 * assumes will be accepted. The output of a parser is valid only if its {@link #getProposals} are confirmed. Not thread-safe.
 */
public final class TypeSelector {
    private final DynamicFieldsBuilder fields;
    private final boolean proposing;
    private final Function<String, ValueType> numberDetector;
    private long timestampMillis;
    private boolean foundUntypedValue;

    /** @param proposing false to index a value as untyped if it needs an undecided field */
    public TypeSelector(DynamicFieldsBuilder fields, boolean proposing) {
        this(fields, proposing, DynamicRules::detectNumberType);
    }

    private TypeSelector(DynamicFieldsBuilder fields, boolean proposing, Function<String, ValueType> numberDetector) {
        this.fields = fields;
        this.proposing = proposing;
        this.numberDetector = numberDetector;
    }

    /** Returns a selector of the types that release 0.1.0 chose, to which every number other than a long was a decimal. */
    public static TypeSelector ofFirstRelease(DynamicFieldsBuilder fields) {
        return new TypeSelector(fields, true, _ -> ValueType.DOUBLE);
    }

    public List<FieldProposal> getProposals() {
        return fields.getProposals();
    }

    public boolean hasFoundUntypedValue() {
        return foundUntypedValue;
    }

    /** Within a shard, sequence order has precedence over the clocks of the coordinating nodes. */
    void startOperation(long operationMillis) {
        timestampMillis = Math.max(timestampMillis, operationMillis);
    }

    /** Returns the type of a JSON number that is not a long. */
    ValueType detectNumberType(String number) {
        return numberDetector.apply(number);
    }

    List<FieldMapping> getContainers() {
        return fields.getContainers();
    }

    /** Returns the type of {@code path}. If it has none, a mapping later than the operation's can supply it. */
    @Nullable
    FieldMapping findType(String path) {
        List<FieldMapping> variants = fields.getVariants(path);
        if (!variants.isEmpty()) {
            return variants.getFirst();
        }
        FieldMapping explicitField = fields.getCatalog().getMapping().getField(path);
        return explicitField != null && proposeField(explicitField) ? explicitField : null;
    }

    boolean hasLaterMapping(String path) {
        return fields.getCatalog().getMapping().getField(path) != null;
    }

    boolean isTypedSibling(String path) {
        return fields.isTypedSibling(path);
    }

    /** Without proposals, the value can also be a key of a flattened field that is undecided. */
    boolean isSiblingPastLimit(String path) {
        return proposing && fields.getCatalog().getMapping().isSiblingPath(path) && fields.isPastLimit(path);
    }

    boolean excludesContainer(String path) {
        return fields.excludesContainer(path);
    }

    /** Returns the flattened field that the latest mapping has at {@code path}. */
    @Nullable
    FieldMapping findFlattenedField(String path) {
        FieldMapping field = fields.getCatalog().getMapping().getField(path);
        return field != null && field.isFlattened() ? field : null;
    }

    @Nullable
    FieldMapping findVariant(String path, FieldKind kind) {
        return fields.getVariants(path).stream()
                .filter(variant -> variant.kind() == kind)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether {@code field} has become a variant of its path. */
    boolean proposeField(FieldMapping field) {
        return proposing && fields.proposeField(field, timestampMillis);
    }

    /** Returns whether a value at {@code path} that no variant holds is indexed as untyped. */
    boolean selectUntyped(String path) {
        boolean untyped = !proposing || fields.isPastLimit(path);
        foundUntypedValue |= untyped;
        return untyped;
    }
}
