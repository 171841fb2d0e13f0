# security-5: A revoked credential completed an open request

Found by the independent test of security. A deleted user recreated itself by sending the body 10 s after its deletion.

**Cause.** The caller was fixed when the headers arrived.

**Fix.** `HttpExchange` authenticates again when the body is complete. It repeats the whole check instead of comparing stored
hashes, so storing the same password again fails no request in flight.

**Cost.** One more SHA-256 of the credential per request.

**Test.** `SecuredClusterIT.refusesBodyThatFollowsTheRevocation`.
