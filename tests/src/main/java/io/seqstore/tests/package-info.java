/** Fault and client tests on real processes. */
package io.seqstore.tests;
