/** The {@code seqstore security} command, which creates certificates and the administrator's credential. */
package io.seqstore.cli.security;
