/** An interpreter for the part of Painless that ingest pipelines use. It calls only the methods that it lists, and uses no reflection. */
package io.seqstore.node.ingest.script;
