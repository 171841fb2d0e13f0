package io.seqstore.replication.message;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.message.ToPrimary.Acknowledgment;
import io.seqstore.replication.message.ToPrimary.BarrierRequest;
import io.seqstore.replication.message.ToPrimary.CheckpointRequest;
import io.seqstore.replication.message.ToPrimary.ChunkRequest;
import io.seqstore.replication.message.ToPrimary.CopyFailed;
import io.seqstore.replication.message.ToPrimary.GapReport;
import io.seqstore.replication.message.ToPrimary.Report;
import io.seqstore.replication.message.ToPrimary.TailResponse;
import io.seqstore.replication.message.ToPrimary.TermConfirmed;
import io.seqstore.replication.message.ToReplica.BarrierDenied;
import io.seqstore.replication.message.ToReplica.BarrierPassed;
import io.seqstore.replication.message.ToReplica.Checkpoint;
import io.seqstore.replication.message.ToReplica.ConfirmTerm;
import io.seqstore.replication.message.ToReplica.Delivery;
import io.seqstore.replication.message.ToReplica.FileCopyChunk;
import io.seqstore.replication.message.ToReplica.FileCopyOffer;
import io.seqstore.replication.message.ToReplica.Probe;
import io.seqstore.replication.message.ToReplica.Reconcile;
import io.seqstore.replication.message.ToReplica.Replicate;
import io.seqstore.replication.message.ToReplica.TailRequest;
import io.seqstore.replication.range.TermRanges;

/** Encodes a payload as a tag byte and its components in order. A changed layout takes a new tag. */
final class PayloadCodec {
    private static final Delivery[] DELIVERIES = Delivery.values();

    private PayloadCodec() {}

    static Payload readPayload(WireReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case 1 ->
                new Reconcile(
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readString());
            case 2 ->
                new Replicate(
                        reader.readEnum(DELIVERIES),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        RangeSet.readFrom(reader),
                        reader.readList(Batch::readDetached));
            case 3 -> new Checkpoint(reader.readSignedVarLong(), reader.readSignedVarLong());
            case 4 ->
                new Probe(
                        reader.readVarLong(),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        reader.readBoolean());
            case 5 -> new ConfirmTerm(reader.readVarLong());
            case 6 -> new BarrierPassed(reader.readVarLong(), reader.readSignedVarLong());
            case 7 -> new BarrierDenied(reader.readVarLong());
            case 8 ->
                new FileCopyOffer(
                        reader.readByteArray(), reader.readVarLong(), reader.readVarInt(), reader.readString());
            case 9 -> new FileCopyChunk(reader.readVarLong(), reader.readByteArray());
            case 10 -> new TailRequest(RangeSet.readFrom(reader));
            case 32 ->
                new Report(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readSignedVarLong(),
                        reader.readLong(),
                        reader.readSignedVarLong(),
                        RangeSet.readFrom(reader),
                        reader.readVarInt(),
                        reader.hasRemaining() ? TermRanges.readFrom(reader) : TermRanges.EMPTY);
            case 33 ->
                new Acknowledgment(
                        RangeSet.readFrom(reader),
                        reader.readSignedVarLong(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readVarInt(),
                        new SyncTimes(reader.readVarInt(), reader.readVarInt()));
            case 34 -> new GapReport(reader.readVarLong(), RangeSet.readFrom(reader), reader.readSignedVarLong());
            case 35 -> new TermConfirmed(reader.readVarLong());
            case 36 -> new BarrierRequest(reader.readVarLong());
            case 37 -> new ChunkRequest(reader.readVarLong());
            case 38 -> new CopyFailed(reader.readBoolean(), reader.readString());
            case 39 -> new CheckpointRequest();
            case 40 ->
                new TailResponse(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readSignedVarLong(),
                        reader.readList(Batch::readFrom));
            default -> throw new CorruptDataException("shard message has unknown tag=" + tag);
        };
    }

    static void writePayload(Payload payload, WireWriter writer) {
        switch (payload) {
            case Reconcile reconcile -> {
                writer.writeByte(1)
                        .writeLong(reconcile.copyId())
                        .writeVarLong(reconcile.historyId())
                        .writeSignedVarLong(reconcile.promotionSeqNo())
                        .writeSignedVarLong(reconcile.maxSeqNo());
                writer.writeBoolean(reconcile.required())
                        .writeBoolean(reconcile.candidate())
                        .writeString(reconcile.reason());
            }
            case Replicate replicate -> {
                writer.writeByte(2).writeEnum(replicate.delivery());
                writer.writeSignedVarLong(replicate.globalCheckpoint()).writeSignedVarLong(replicate.retentionFloor());
                writer.writeVarLong(replicate.fromSeqNo()).writeVarLong(replicate.toSeqNo());
                replicate.keptRanges().writeTo(writer);
                writer.writeCollection(replicate.batches(), Batch::writeTo);
            }
            case Checkpoint checkpoint ->
                writer.writeByte(3)
                        .writeSignedVarLong(checkpoint.globalCheckpoint())
                        .writeSignedVarLong(checkpoint.retentionFloor());
            case Probe probe -> {
                writer.writeByte(4).writeVarLong(probe.probeId()).writeSignedVarLong(probe.globalCheckpoint());
                writer.writeSignedVarLong(probe.retentionFloor()).writeBoolean(probe.followsCatchUp());
            }
            case ConfirmTerm confirm -> writer.writeByte(5).writeVarLong(confirm.round());
            case BarrierPassed passed ->
                writer.writeByte(6)
                        .writeVarLong(passed.barrierId())
                        .writeSignedVarLong(passed.highestAcknowledgedSeqNo());
            case BarrierDenied denied -> writer.writeByte(7).writeVarLong(denied.barrierId());
            case FileCopyOffer offer -> {
                writer.writeByte(8).writeByteArray(offer.descriptor()).writeVarLong(offer.totalBytes());
                writer.writeVarInt(offer.fileCount()).writeString(offer.reason());
            }
            case FileCopyChunk chunk ->
                writer.writeByte(9).writeVarLong(chunk.offset()).writeByteArray(chunk.bytes());
            case TailRequest request -> request.filledSlots().writeTo(writer.writeByte(10));
            case Report report -> {
                writer.writeByte(32).writeVarLong(report.copyId()).writeVarLong(report.historyId());
                writer.writeSignedVarLong(report.globalCheckpoint())
                        .writeLong(report.historyDigest())
                        .writeSignedVarLong(report.persistedGlobalCheckpoint());
                report.heldRanges().writeTo(writer);
                writer.writeVarInt(report.windowBytes());
                report.heldTermRanges().writeTo(writer);
            }
            case Acknowledgment acknowledgment -> {
                acknowledgment.durableRanges().writeTo(writer.writeByte(33));
                writer.writeSignedVarLong(acknowledgment.persistedGlobalCheckpoint())
                        .writeBoolean(acknowledgment.reconciled())
                        .writeBoolean(acknowledgment.admissionDeferred())
                        .writeVarInt(acknowledgment.windowBytes())
                        .writeVarInt(acknowledgment.syncTimes().slowMillis())
                        .writeVarInt(acknowledgment.syncTimes().meanMillis());
            }
            case GapReport report -> {
                report.confirmedRanges().writeTo(writer.writeByte(34).writeVarLong(report.probeId()));
                writer.writeSignedVarLong(report.retentionFloor());
            }
            case TermConfirmed confirmed -> writer.writeByte(35).writeVarLong(confirmed.round());
            case BarrierRequest request -> writer.writeByte(36).writeVarLong(request.barrierId());
            case ChunkRequest request -> writer.writeByte(37).writeVarLong(request.offset());
            case CopyFailed failed ->
                writer.writeByte(38).writeBoolean(failed.corrupt()).writeString(failed.reason());
            case CheckpointRequest _ -> writer.writeByte(39);
            case TailResponse response -> {
                writer.writeByte(40).writeVarLong(response.historyId()).writeVarLong(response.reconciledTerm());
                writer.writeSignedVarLong(response.maxSeqNo()).writeCollection(response.batches(), Batch::writeTo);
            }
        }
    }
}
