/** Thread pools and future combinators that the other packages share. */
package io.seqstore.node.concurrent;
