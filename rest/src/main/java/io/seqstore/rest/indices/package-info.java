/** Endpoints that manage indices, aliases, data streams, templates and lifecycle policies. */
package io.seqstore.rest.indices;
