package io.seqstore.replication.message;

/**
 * What a reading copy exchanges with a witness: another replica, which confirms its term directly. The message's
 * incarnation is the reader's in both directions.
 */
public sealed interface WitnessPayload extends Payload {
    /** Asks whether the witness is still in the message's term. */
    record Request(long barrierId) implements WitnessPayload {}

    /** Answers a {@link Request}. The message's session is the witness's, which identifies it to the primary. */
    record Confirmation(long barrierId) implements WitnessPayload {}
}
