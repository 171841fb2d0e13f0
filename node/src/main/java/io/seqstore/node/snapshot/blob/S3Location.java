package io.seqstore.node.snapshot.blob;

import io.seqstore.common.StoreException;
import java.util.Arrays;
import java.util.regex.Pattern;

/** @param basePath has no slash at either end, and is empty for the root of the bucket */
public record S3Location(String bucket, String basePath) {
    /** Excludes ARNs and other names with which the client would choose another server. */
    private static final Pattern VALID_BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

    /** A key has at most 1,024 bytes. */
    private static final int MAX_BASE_PATH_LENGTH = 255;

    public S3Location {
        basePath = basePath.replaceAll("^/|/$", "");
        if (!VALID_BUCKET.matcher(bucket).matches()) {
            throw new StoreException(400, "repository_exception", "bucket [" + bucket + "] must match " + VALID_BUCKET);
        }
        if (basePath.length() > MAX_BASE_PATH_LENGTH || basePath.chars().anyMatch(Character::isISOControl)) {
            throw new StoreException(
                    400,
                    "repository_exception",
                    "[base_path] must have at most " + MAX_BASE_PATH_LENGTH + " characters, and no control character");
        }
        if (!basePath.isEmpty() && Arrays.stream(basePath.split("/")).anyMatch(part -> part.matches("\\.{0,2}"))) {
            throw new StoreException(
                    400, "repository_exception", "base_path [" + basePath + "] has an empty, [.] or [..] component");
        }
    }

    /** Reverses {@link #toString}. */
    public static S3Location parse(String location) {
        String[] parts = location.substring(BlobStores.S3_SCHEME.length()).split("/", 2);
        return new S3Location(parts[0], parts[1]);
    }

    String resolveKey(String key) {
        return basePath.isEmpty() ? key : basePath + "/" + key;
    }

    @Override
    public String toString() {
        return BlobStores.S3_SCHEME + bucket + "/" + basePath;
    }
}
