/** The names of indices, aliases and data streams, and the resolution of index expressions. */
package io.seqstore.node.catalog.name;
