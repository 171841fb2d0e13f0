package io.seqstore.search.mapping;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Resolves zone abbreviations for mappings, queries, pipelines and ES|QL. An abbreviation names an offset, whatever the season. java.time
 * takes it for a region, and for some abbreviations one that never used them. Immutable.
 */
public final class ZoneNames {
    /** Takes the most common meaning. */
    public static final ZoneNames COMMON = new ZoneNames(null, true, null);

    /** Refuses an abbreviation with several meanings. */
    public static final ZoneNames UNAMBIGUOUS = new ZoneNames(null, false, null);

    /** Two meanings of one abbreviation are at least an hour apart. */
    private static final Duration MAX_DELAY = Duration.ofMinutes(15);

    /** A sender's clock or zone can be wrong. */
    private static final Duration MAX_CLOCK_LEAD = Duration.ofHours(3);

    private static final DateTimeFormatter ABBREVIATION = DateTimeFormatter.ofPattern("z", Locale.ENGLISH);

    /** The most common meaning is first. */
    private static final Map<String, List<ZoneOffset>> OFFSETS_BY_NAME = Arrays.stream("""
            Z +00, UT +00, UTC +00, GMT +00, WET +00, WEST +01, BST +01 +06, CET +01, CEST +02, MET +01, MEST +02, EET +02, EEST +03
            MSK +03, TRT +03, IST +0530 +02 +01, IDT +03, WAT +01, CAT +02, SAST +02, EAT +03, PKT +05, ICT +07, WIB +07, WITA +08, WIT +09
            HKT +08, SGT +08, MYT +08, PHT +08, JST +09, KST +09, AWST +08, ACST +0930, ACDT +1030, AEST +10, AEDT +11, NZST +12, NZDT +13
            HST -10, HDT -09, AKST -09, AKDT -08, PST -08 +08, PDT -07, MST -07, MDT -06, CST -06 +08 -05, CDT -05 -04, EST -05, EDT -04
            AST -04 +03, ADT -03, NST -0330, NDT -0230, BRT -03, ART -03, HAST -10, HADT -09""".split(", |\n"))
            .map(entry -> List.of(entry.split(" ")))
            .collect(Collectors.toUnmodifiableMap(
                    List::getFirst,
                    words -> words.stream().skip(1).map(ZoneOffset::of).toList()));

    private final @Nullable Instant writeTime;
    private final boolean acceptsAmbiguousNames;
    private final @Nullable ZoneId senderZone;

    private ZoneNames(@Nullable Instant writeTime, boolean acceptsAmbiguousNames, @Nullable ZoneId senderZone) {
        this.senderZone = senderZone;
        this.writeTime = writeTime;
        this.acceptsAmbiguousNames = acceptsAmbiguousNames;
    }

    /**
     * For the time of a line that arrived at {@code writeTime}. Takes the meaning that the arrival confirms, or else the most common one that
     * does not put the line far into the future. The nearest would take each delayed line from Chicago for one from Havana.
     */
    public static ZoneNames forWriteTime(Instant writeTime) {
        return new ZoneNames(writeTime, true, null);
    }

    /** For lines from {@code zone}, whose own abbreviation then has that meaning at any write time. */
    public ZoneNames withSenderZone(ZoneId zone) {
        return new ZoneNames(writeTime, acceptsAmbiguousNames, zone);
    }

    /** Returns whether a line with {@code time} arrived so soon that no other meaning of its zone is likely. */
    public static boolean isConfirmed(Instant time, Instant writeTime) {
        return Duration.between(time, writeTime).abs().compareTo(MAX_DELAY) <= 0;
    }

    static boolean isKnown(String name) {
        return OFFSETS_BY_NAME.containsKey(name);
    }

    /** Returns null if {@code name} is unknown or refused. */
    @Nullable
    ZoneOffset findOffset(String name, LocalDateTime time) {
        List<ZoneOffset> offsets = OFFSETS_BY_NAME.get(name);
        if (offsets == null || (offsets.size() > 1 && !acceptsAmbiguousNames)) {
            return null;
        }
        ZoneOffset senderOffset = offsets.size() > 1 ? findSenderOffset(name, time, offsets) : null;
        if (senderOffset != null) {
            return senderOffset;
        }
        Instant arrival = writeTime;
        if (arrival == null) {
            return offsets.getFirst();
        }
        return offsets.stream()
                .filter(offset -> isConfirmed(time.toInstant(offset), arrival))
                .findFirst()
                .or(() -> offsets.stream()
                        .filter(offset -> time.toInstant(offset).isBefore(arrival.plus(MAX_CLOCK_LEAD)))
                        .findFirst())
                .orElse(offsets.getFirst());
    }

    /** An equal offset does not suffice for a rarer meaning: IST is not Irish because the zone is that of Berlin. */
    private @Nullable ZoneOffset findSenderOffset(String name, LocalDateTime time, List<ZoneOffset> meanings) {
        if (senderZone == null) {
            return null;
        }
        ZonedDateTime senderTime = time.atZone(senderZone);
        int meaningIndex = meanings.indexOf(senderTime.getOffset());
        return meaningIndex == 0
                        || (meaningIndex > 0 && ABBREVIATION.format(senderTime).equals(name))
                ? senderTime.getOffset()
                : null;
    }
}
