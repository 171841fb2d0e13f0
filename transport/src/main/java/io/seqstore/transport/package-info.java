/**
 * Node-to-node messaging over TCP.
 *
 * <pre>
 * frame     = payloadLength:int32 kind:int8 messageType:int8 correlationId:int64 payloadChecksum:int32
 *             headerChecksum:int32 payload
 * handshake = magic:int32 layoutVersion:var banner:string clusterUuid:string senderName:string endpoint lane:var
 *             clusterName:string release:record featureLevel:var receiverName:string
 * </pre>
 *
 * <p>Integers are little-endian and the checksums are CRC32C. The connecting side sends a handshake as its first frame, then
 * messages and requests. The accepting side sends only responses, failures, a refusal and pongs. Release 0.4.0 also sends one-way
 * replies there.
 */
package io.seqstore.transport;
