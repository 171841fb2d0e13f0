/** The {@code /_snapshot} API. */
package io.seqstore.rest.snapshot;
