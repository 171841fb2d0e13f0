/** The HTTP server, the router, and the request and response types that all endpoints share. */
package io.seqstore.rest.http;
