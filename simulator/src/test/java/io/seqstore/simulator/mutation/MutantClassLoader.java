package io.seqstore.simulator.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Loads the protocol and everything that uses it a second time, preferring the class files in one directory. */
final class MutantClassLoader extends ClassLoader {
    private static final List<String> RELOADED_PACKAGES = List.of(
            "io.seqstore.replication.",
            "io.seqstore.storage.",
            "io.seqstore.controller.",
            "io.seqstore.transport.",
            "io.seqstore.simulator.");

    private final Path mutantDirectory;

    MutantClassLoader(Path mutantDirectory) {
        super(MutantClassLoader.class.getClassLoader());
        this.mutantDirectory = mutantDirectory;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (findLoadedClass(name) != null || RELOADED_PACKAGES.stream().noneMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        String resourceName = name.replace('.', '/') + ".class";
        Path mutantFile = mutantDirectory.resolve(resourceName);
        try (InputStream input = Files.exists(mutantFile)
                ? Files.newInputStream(mutantFile)
                : getParent().getResourceAsStream(resourceName)) {
            byte[] bytes = input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException failure) {
            throw new ClassNotFoundException(name, failure);
        }
    }
}
