/** TLS, authentication, roles and protection from cross-site requests. {@code docs/security.md} is the manual. */
package io.seqstore.rest.security;
