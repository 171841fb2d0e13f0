package io.seqstore.simulator.check;

/** Ends a run in which an old disk was promoted after the faults had left no candidate intact, which nothing can prevent. */
public final class EveryCandidateLost extends AssertionError {
    private static final long serialVersionUID = 1L;

    public EveryCandidateLost(String description) {
        super(description);
    }
}
