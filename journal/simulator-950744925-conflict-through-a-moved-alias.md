# A create through a moved alias got 409 from the former index

**Found by** simulator seed 950744925 on release 0.3.0. Not seen on real processes.

**Cause.** A deposed primary stamped some items of a request after the move was acknowledged, and a later promotion kept them. The retry failed those items with an unknown outcome, but
resolved the others again, because the fence applied only to requests without a stored batch. A shipper takes 409 for "already stored", although the alias's new index lacks the document.

**Fix.** Every item of such a request fails with 503.

**Rejected.** Refusing the other items with the fence's 429 would let the coordinator resend them, but an item that precedes a stored one for the same document needs the unknown outcome anyway.

**Test.** `AliasScenarioTest#itemWithoutAnOperationIsNotAnsweredFromTheFormerIndexAfterAPromotion` got 409 before. The seed passes on release 0.3.0 with only this change.
