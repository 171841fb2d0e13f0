package io.seqstore.node.admin;

/** The {@code _shards} object of a broadcast request. Copies that are unassigned or absent count only in {@code total}. */
public record CopyCounts(int total, int successful, int failed) {}
