package io.seqstore.rest.snapshot;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.S3Location;
import io.seqstore.search.json.JsonFields;
import java.util.Objects;

/** Converts between the JSON of a repository and its location. */
final class RepositoryDefinitions {
    private RepositoryDefinitions() {}

    static String parseLocation(ObjectNode body) {
        String type = JsonFields.ofSupportedKeys("repository", body, "type", "settings")
                .requireString("type");
        if (type.equals("s3")) {
            JsonFields settings = JsonFields.ofSupportedKeys(
                    "settings", body.path("settings"), "bucket", "base_path", "client", "compress");
            settings.getChoice("client", "default");
            return new S3Location(
                            settings.requireString("bucket"),
                            Objects.requireNonNullElse(settings.getString("base_path"), ""))
                    .toString();
        }
        if (!type.equals("fs")) {
            throw StoreException.ofIllegalArgument("repository type [" + type + "] is not supported; use [fs] or [s3]");
        }
        String location = JsonFields.ofSupportedKeys("settings", body.path("settings"), "location", "compress")
                .requireString("location");
        if (location.startsWith(BlobStores.S3_SCHEME)) {
            throw StoreException.ofIllegalArgument(
                    "[location] must be a directory; use repository type [s3] for a bucket");
        }
        return location;
    }

    static ObjectNode renderDefinition(String location) {
        ObjectNode definition = Json.MAPPER.createObjectNode();
        if (location.startsWith(BlobStores.S3_SCHEME)) {
            S3Location s3Location = S3Location.parse(location);
            definition
                    .put("type", "s3")
                    .putObject("settings")
                    .put("bucket", s3Location.bucket())
                    .put("base_path", s3Location.basePath());
        } else {
            definition.put("type", "fs").putObject("settings").put("location", location);
        }
        return definition;
    }
}
