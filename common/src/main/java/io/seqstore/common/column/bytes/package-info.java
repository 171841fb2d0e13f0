/** Operations on padded byte arrays that the column and message codecs share. */
package io.seqstore.common.column.bytes;
