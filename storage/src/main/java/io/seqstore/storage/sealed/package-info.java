/** Sealed ranges: consecutive operations with their sources as columns, and the policy that decides when to make them. */
package io.seqstore.storage.sealed;
