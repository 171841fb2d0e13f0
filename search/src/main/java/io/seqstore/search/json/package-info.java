/** Strict reading of the JSON objects of a request. */
package io.seqstore.search.json;
