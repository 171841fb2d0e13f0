/** Renders hits: source filtering, fields and highlighting. */
package io.seqstore.search.fetch;
