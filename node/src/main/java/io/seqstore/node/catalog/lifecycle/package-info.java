/** Rollover, retention and archiving. The planners decide without I/O, and the services execute their decisions. */
package io.seqstore.node.catalog.lifecycle;
