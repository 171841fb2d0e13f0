/** Messaging between data nodes by node name, through a relay while a link is broken. */
package io.seqstore.node.peer;
