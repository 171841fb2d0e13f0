/** Detects committed metadata that no controller's log contains, and decides whether the cluster may continue. */
package io.seqstore.controller.recovery;
