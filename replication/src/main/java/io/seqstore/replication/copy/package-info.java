/** What both roles of a copy share: context, reads, timeouts and recovery statistics. */
package io.seqstore.replication.copy;
