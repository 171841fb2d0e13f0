/** Index names and lifetimes: expressions, templates, aliases, data streams, rollover and lifecycle policies. */
package io.seqstore.node.catalog;
