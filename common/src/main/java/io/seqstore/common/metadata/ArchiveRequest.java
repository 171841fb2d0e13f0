package io.seqstore.common.metadata;

import io.seqstore.common.Json;
import org.jspecify.annotations.Nullable;

/**
 * The state of an index that is to be archived. It blocks writes until an {@link IndexArchive} replaces it, or it is withdrawn.
 *
 * @param isMount whether a client's mount made the request, which no lifecycle policy withdraws
 * @param attempt null until a node coordinates the upload
 * @param failure why the latest attempt is delayed, or null
 */
public record ArchiveRequest(
        String repositoryName,
        boolean forcesMerge,
        boolean isMount,
        @Nullable Attempt attempt,
        @Nullable String failure) {
    /** The internal index setting whose value is this record as JSON. */
    public static final String SETTING_KEY = "index.archive.request";

    /**
     * Only the process that began an attempt describes its snapshot. Writes have been blocked ever since.
     *
     * @param mappingVersion of the index at the start
     */
    public record Attempt(String snapshotName, String nodeName, long incarnation, int mappingVersion) {}

    public ArchiveRequest withAttempt(Attempt newAttempt) {
        return new ArchiveRequest(repositoryName, forcesMerge, isMount, newAttempt, null);
    }

    public ArchiveRequest withFailure(String reason) {
        return new ArchiveRequest(repositoryName, forcesMerge, isMount, attempt, reason);
    }

    public String formatSetting() {
        return Json.MAPPER.valueToTree(this).toString();
    }
}
