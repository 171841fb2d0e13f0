/** Access to stored operations that does not depend on their encoding. */
package io.seqstore.storage.view;
