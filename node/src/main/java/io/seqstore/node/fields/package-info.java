/** Decides the type of each dynamic field once per index, and keeps the decisions in the cluster metadata. */
package io.seqstore.node.fields;
