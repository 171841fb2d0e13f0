/** Gets by id, and the choice of the copy that serves a read. */
package io.seqstore.node.read;
