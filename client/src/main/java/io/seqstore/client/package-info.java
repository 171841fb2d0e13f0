/** REST client and load generator; depends on no server code. */
package io.seqstore.client;
