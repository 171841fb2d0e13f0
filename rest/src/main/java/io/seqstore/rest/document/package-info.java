/** Endpoints that write documents or read them by id, including the {@code _bulk} critical path. */
package io.seqstore.rest.document;
