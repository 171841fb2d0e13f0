package io.seqstore.search.mapping;

import java.net.InetAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.util.BytesRef;

/** Converts between address literals and the sortable 16-byte form, in which IPv4 is mapped into IPv6. */
public final class IpAddresses {
    private static final Pattern ZERO_GROUPS = Pattern.compile("(?:^|:)(0(?::0)+)(?::|$)");

    private static final Pattern ZONE_ID = Pattern.compile("%.+", Pattern.DOTALL);

    private IpAddresses() {}

    /** Throws {@link IllegalArgumentException} unless {@code literal} is an address. It drops a zone id, and never resolves a name. */
    public static BytesRef encodeAddress(String literal) {
        return new BytesRef(InetAddressPoint.encode(
                InetAddress.ofLiteral(validateLiteral(ZONE_ID.matcher(literal).replaceFirst("")))));
    }

    /** Returns the canonical text of RFC 5952. */
    public static String formatAddress(BytesRef encoded) {
        byte[] bytes = Arrays.copyOfRange(encoded.bytes, encoded.offset, encoded.offset + encoded.length);
        String text = InetAddressPoint.decode(bytes).getHostAddress();
        return ZERO_GROUPS
                .matcher(text)
                .results()
                .max(Comparator.comparingInt(
                        (MatchResult match) -> match.group(1).length()))
                .map(match -> text.substring(0, match.start()) + "::" + text.substring(match.end()))
                .orElse(text);
    }

    /** The JDK also accepts short IPv4 forms such as "1.2", which Elasticsearch refuses. */
    private static String validateLiteral(String literal) {
        if (literal.contains("%") || (!literal.contains(":") && literal.split("\\.", -1).length != 4)) {
            throw new IllegalArgumentException("'" + literal + "' is not an IP string literal.");
        }
        return literal;
    }
}
