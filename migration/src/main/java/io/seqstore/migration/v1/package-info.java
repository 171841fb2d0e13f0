/**
 * The controller state machine of release 0.1.0 (commit 8bc1a31), without its encoders. That release's log holds
 * commands, whose effect depends on every rule and constant here, down to the seed of the placement tie-break.
 *
 * <p>This package is frozen: never fix it, and never share a class with the current controller.
 */
package io.seqstore.migration.v1;
