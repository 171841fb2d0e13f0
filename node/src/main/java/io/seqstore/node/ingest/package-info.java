/** Ingest pipelines, which transform a document on the node that receives it. Compiled pipelines are immutable. */
package io.seqstore.node.ingest;
