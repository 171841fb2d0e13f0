/** The primary: writes, reconciliation, the in-sync set, the read barrier and the retention floor. */
package io.seqstore.replication.primary;
