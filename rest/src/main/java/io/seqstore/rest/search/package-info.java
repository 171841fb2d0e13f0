/** The search endpoints. */
package io.seqstore.rest.search;
