/** The seqstore command and its distribution. */
package io.seqstore.cli;
