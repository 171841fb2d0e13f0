/** Node-to-node messaging. */
package io.seqstore.transport;
