/** The messages of the OpenTelemetry protocol over HTTP, and the documents that its log records become. */
package io.seqstore.rest.otlp;
