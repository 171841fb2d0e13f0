# tools-4: A sole voter ended healthy controllers

**Found by** the independent check of the tools, as a consequence of operator-6.

**Cause.** By reading, since its script was not kept: a node exits if a leader's checksum differs from its own. The sole voter of operator-6
served such metadata, either as a branch of the real history, or as that of a new cluster to polls that had arrived before it had a uuid.

**Fix.** operator-6 ends the first. For the second, a controller gives the transport its cluster uuid as soon as it applies it, and answers
no poll of a node from another cluster.

**Test.** That of operator-6, and `MetadataPublisherTest.pollOfAnotherClusterIsNotAnswered`.
