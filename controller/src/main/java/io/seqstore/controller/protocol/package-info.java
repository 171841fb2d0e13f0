/** The messages, file format and executors that controllers and their clients share. */
package io.seqstore.controller.protocol;
