package io.seqstore.node.search;

import io.seqstore.node.shard.Peers;

/** What all searches that one node coordinates share. */
record Coordinator(Peers peers, CopySelector copySelector, SearchStatistics statistics) {}
