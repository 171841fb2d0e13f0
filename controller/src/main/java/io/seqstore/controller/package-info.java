/** Metadata state machine, allocation, failure detection and Ratis adapter. */
package io.seqstore.controller;
