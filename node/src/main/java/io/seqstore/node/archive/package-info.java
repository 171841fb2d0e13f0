/**
 * The blobs of archived shards, and their reads through a local cache. The snapshot package decides when they are written
 * and deleted. See docs/archive.md for the layout.
 */
package io.seqstore.node.archive;
