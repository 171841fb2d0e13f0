/** Elasticsearch-compatible HTTP API. */
package io.seqstore.rest;
