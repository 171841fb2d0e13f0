package io.seqstore.controller.state;

/** This node cannot reproduce the state that the leader committed. It must stop, and delete nothing. */
public final class DivergedStateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DivergedStateException(String difference) {
        super("this node's cluster metadata differs from the committed one: " + difference
                + ". The node stops without deleting anything; check that it runs a release that the cluster supports");
    }

    public static void verifyChecksum(String subject, long checksum, long expectedChecksum) {
        if (checksum != expectedChecksum) {
            throw new DivergedStateException(
                    "%s has checksum=%x, expectedChecksum=%x".formatted(subject, checksum, expectedChecksum));
        }
    }
}
