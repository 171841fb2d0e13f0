/** Metadata state machine, allocation, failure detection and the Raft adapter. */
package io.seqstore.controller;
