package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Release;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * Builds a following release by compiling patched sources. It has another placement rule and a new message field, and from
 * the next feature level a new index setting and a new manifest format.
 */
public final class NextRelease {
    public static final int FEATURE_LEVEL = Release.FEATURE_LEVEL_0_5_0 + 1;
    public static final Release RELEASE = new Release("99.0.0", FEATURE_LEVEL - 1, FEATURE_LEVEL);
    public static final String SETTING_KEY = "index.archive_after";

    private static final String NEW_CODE = NextReleaseCode.class.getName();

    private NextRelease() {}

    /** Returns the class path of the build. */
    public static String compileBuild(Path directory) throws IOException {
        List<String> sourcePaths = new ArrayList<>();
        sourcePaths.add(patchSource(
                directory,
                "common/Release",
                "CURRENT = new Release(\"" + Release.CURRENT.version()
                        + "\", FEATURE_LEVEL_0_3_0, FEATURE_LEVEL_0_5_0)",
                "CURRENT = new Release(\"" + RELEASE.version() + "\", " + RELEASE.minFeatureLevel() + ", "
                        + FEATURE_LEVEL + ")"));
        sourcePaths.add(patchTieBreakSeed(directory));
        sourcePaths.add(patchSource(
                directory,
                "common/metadata/IndexSettings",
                " ALL = List.of(",
                " ALL = List.of(Setting.ofDuration(\"" + SETTING_KEY + "\", \"-1\"),",
                "FEATURE_LEVELS.forEach(",
                "if (values.containsKey(\"" + SETTING_KEY + "\")) FeatureLevels.requireLevel(metadata, " + FEATURE_LEVEL
                        + ", \"setting [" + SETTING_KEY + "]\"); FEATURE_LEVELS.forEach("));
        sourcePaths.add(patchSource(
                directory,
                "replication/message/ShardMessage",
                "reader.readRecord(ShardMessage::readFields)",
                "reader.readRecord(fields -> " + NEW_CODE + ".readMessageField(readFields(fields), fields))",
                "PayloadCodec.writePayload(payload, writer);",
                "PayloadCodec.writePayload(payload, writer); " + NEW_CODE + ".writeMessageField(writer);"));
        sourcePaths.add(patchSource(
                directory,
                "storage/io/FileFormat",
                "writeAtomically(path, encodeContent(bodyEncoder))",
                "writeAtomically(path, this == MANIFEST ? " + NEW_CODE
                        + ".encodeManifest(encodeContent(bodyEncoder)) : encodeContent(bodyEncoder))",
                "decodeContent(byte[] bytes, Path path) throws IOException {",
                "decodeContent(byte[] bytes, Path path) throws IOException { bytes = " + NEW_CODE
                        + ".decodeManifest(bytes);"));
        sourcePaths.add(patchSource(
                directory,
                "node/FeatureLevelTracker",
                "this.file = file;",
                "this.file = file; " + NEW_CODE + ".setDirectoryLevel(file::getLevel);"));
        return compileSources(directory, sourcePaths);
    }

    /** Returns the class path of a build that differs only in its placement rule. */
    static String compilePlacementChange(Path directory) throws IOException {
        return compileSources(directory, List.of(patchTieBreakSeed(directory)));
    }

    /** Returns the class path of a build that differs only in the search format version that it records for its archives. */
    static String compileSearchFormatChange(Path directory) throws IOException {
        return compileSources(
                directory,
                List.of(patchSource(
                        directory,
                        "node/archive/ShardBlobs",
                        "SegmentData.FORMAT_VERSION",
                        "SegmentData.FORMAT_VERSION + 1")));
    }

    private static String patchTieBreakSeed(Path directory) throws IOException {
        return patchSource(directory, "controller/allocation/NodeSelector", " * 31L", " * 37L");
    }

    private static String compileSources(Path directory, List<String> sourcePaths) {
        String classPath = System.getProperty("java.class.path");
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
        arguments.addAll(sourcePaths);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)))
                .as("the exit status of the compiler")
                .isZero();
        return directory + File.pathSeparator + classPath;
    }

    /** {@code replacements} alternates original and new text. Returns the path of the patched file. */
    private static String patchSource(Path directory, String className, String... replacements) throws IOException {
        Path original = Path.of(
                System.getProperty("seqstore.home"),
                className.substring(0, className.indexOf('/')),
                "src/main/java/io/seqstore",
                className + ".java");
        String source = Files.readString(original);
        for (int index = 0; index < replacements.length; index += 2) {
            assertThat(source).as("the source of %s", className).containsOnlyOnce(replacements[index]);
            source = source.replace(replacements[index], replacements[index + 1]);
        }
        return Files.writeString(directory.resolve(original.getFileName()), source)
                .toString();
    }
}
