/** Endpoints that describe the cluster and its nodes. */
package io.seqstore.rest.cluster;
