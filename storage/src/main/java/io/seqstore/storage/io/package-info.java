/** The file operations that storage uses: on the local disk, or in memory with simulated power loss. */
package io.seqstore.storage.io;
