/** The places that can hold a snapshot repository: a shared directory or an S3 bucket. */
package io.seqstore.node.snapshot.blob;
