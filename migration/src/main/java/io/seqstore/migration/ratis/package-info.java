/** Reads the directory in which release 0.1.0 ran Apache Ratis 3.2.2. It changes no file. */
package io.seqstore.migration.ratis;
