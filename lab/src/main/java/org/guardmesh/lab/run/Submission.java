package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.node.net.EmulatorRecords;

/**
 * A datagram that a distributor took from a node at {@code sendTimeUs}.
 *
 * @param destinationId a device ID, or {@link EmulatorRecords#BROADCAST_PEER}
 * @param payload {@code sizeBytes} long, or empty for a host that needs only the frame's airtime
 */
record Submission(
    long sendTimeUs,
    int senderId,
    LinkType linkType,
    AccessCategory category,
    int destinationId,
    int sizeBytes,
    byte[] payload) {
  private static final LinkType[] LINK_TYPES = LinkType.values();
  private static final AccessCategory[] CATEGORIES = AccessCategory.values();
  private static final byte[] NO_PAYLOAD = {};

  static Submission read(ByteBuf body) {
    return new Submission(
        body.readLong(),
        body.readUnsignedShort(),
        LINK_TYPES[body.readByte()],
        CATEGORIES[body.readByte()],
        body.readUnsignedShort(),
        body.readUnsignedShort(),
        ByteBufUtil.getBytes(body));
  }

  void write(ByteBuf body) {
    body.writeLong(sendTimeUs)
        .writeShort(senderId)
        .writeByte(linkType.ordinal())
        .writeByte(category.ordinal())
        .writeShort(destinationId)
        .writeShort(sizeBytes)
        .writeBytes(payload);
  }

  boolean hasPayload() {
    return payload.length == sizeBytes;
  }

  Submission withoutPayload() {
    return new Submission(
        sendTimeUs, senderId, linkType, category, destinationId, sizeBytes, NO_PAYLOAD);
  }
}
