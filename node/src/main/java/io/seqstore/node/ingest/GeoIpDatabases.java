package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.maxmind.db.DatabaseRecord;
import com.maxmind.db.Reader;
import io.seqstore.common.Json;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The MaxMind databases in one directory of a node. Each is opened again every minute, so that a replaced file is used. Thread-safe. */
public final class GeoIpDatabases {
    public static final Setting<String> DIRECTORY = new Setting<>("ingest.geoip.directory", "", text -> text);
    public static final GeoIpDatabases NONE = new GeoIpDatabases("");

    static final List<String> DEFAULT_PROPERTIES = List.of(
            "continent_name",
            "country_iso_code",
            "country_name",
            "region_iso_code",
            "region_name",
            "city_name",
            "location",
            "asn",
            "organization_name");

    private static final Map<String, String> POINTERS = Map.of(
            "continent_name", "/continent/names/en",
            "continent_code", "/continent/code",
            "country_iso_code", "/country/iso_code",
            "country_name", "/country/names/en",
            "region_name", "/subdivisions/0/names/en",
            "city_name", "/city/names/en",
            "postal_code", "/postal/code",
            "timezone", "/location/time_zone",
            "asn", "/autonomous_system_number",
            "organization_name", "/autonomous_system_organization");

    static final List<String> PROPERTIES = Stream.concat(
                    POINTERS.keySet().stream(), Stream.of("region_iso_code", "location", "ip", "network"))
            .sorted()
            .toList();

    private static final Logger LOGGER = LoggerFactory.getLogger(GeoIpDatabases.class);

    private final String directory;
    private final LoadingCache<String, Optional<Database>> databases = Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(1))
            .maximumSize(100)
            .build(this::openDatabase);

    public GeoIpDatabases(Settings settings) {
        this(settings.get(DIRECTORY));
    }

    GeoIpDatabases(String directory) {
        this.directory = directory;
    }

    /** Returns null if the node has no readable file of that name. */
    @Nullable
    Database findDatabase(String fileName) {
        return databases.get(fileName).orElse(null);
    }

    private Optional<Database> openDatabase(String fileName) {
        Path file = Path.of(directory, fileName);
        if (directory.isEmpty()) {
            return Optional.empty();
        }
        try {
            // The mapping ends when the reader is collected, after its last lookup.
            return Optional.of(new Database(new Reader(file.toFile())));
        } catch (IOException | RuntimeException failure) {
            LOGGER.warn("cannot read the GeoIP database [{}]: {}", file, failure.toString());
            return Optional.empty();
        }
    }

    static final class Database {
        private final Reader reader;
        private final LoadingCache<InetAddress, ObjectNode> descriptions =
                Caffeine.newBuilder().maximumSize(2000).executor(Runnable::run).build(this::readDescription);

        private Database(Reader reader) {
            this.reader = reader;
        }

        /** Returns the known ones among {@code properties}. */
        ObjectNode describeAddress(String address, List<String> properties) {
            return descriptions.get(InetAddress.ofLiteral(address)).deepCopy().retain(properties);
        }

        private ObjectNode readDescription(InetAddress address) {
            DatabaseRecord<?> entry;
            try {
                entry = reader.getRecord(address, Map.class);
            } catch (IOException | RuntimeException failure) {
                throw new UnavailablePipelineException("cannot read the GeoIP database: " + failure);
            }
            ObjectNode description = Json.MAPPER.createObjectNode();
            if (entry.data() == null) {
                return description;
            }
            JsonNode data = Json.MAPPER.valueToTree(entry.data());
            POINTERS.forEach(
                    (name, pointer) -> data.at(pointer).asOptional().ifPresent(value -> description.set(name, value)));
            JsonNode region = data.at("/subdivisions/0/iso_code");
            if (region.isTextual() && description.has("country_iso_code")) {
                description.put(
                        "region_iso_code", description.get("country_iso_code").asText() + "-" + region.asText());
            }
            if (data.path("location").has("latitude")) {
                description
                        .putObject("location")
                        .put("lat", data.at("/location/latitude").asDouble())
                        .put("lon", data.at("/location/longitude").asDouble());
            }
            return description
                    .put("ip", address.getHostAddress())
                    .put("network", entry.network().toString());
        }
    }
}
