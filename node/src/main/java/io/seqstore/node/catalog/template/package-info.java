/** Index definitions, and the templates from which they are composed. */
package io.seqstore.node.catalog.template;
