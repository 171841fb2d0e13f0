/** Connection options and terminal output that the commands share. */
package io.seqstore.cli.console;
