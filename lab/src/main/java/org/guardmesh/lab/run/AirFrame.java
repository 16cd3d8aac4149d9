package org.guardmesh.lab.run;

import io.netty.buffer.ByteBuf;

/**
 * A frame that went on the air at {@code startUs} in the model of host {@code hostIndex}.
 *
 * @param sender a station index
 */
record AirFrame(long startUs, int hostIndex, int sender, int rateMbps, int frameBits) {
  static AirFrame read(ByteBuf body) {
    return new AirFrame(
        body.readLong(),
        body.readUnsignedShort(),
        body.readUnsignedShort(),
        body.readByte(),
        body.readUnsignedShort());
  }

  void write(ByteBuf body) {
    body.writeLong(startUs)
        .writeShort(hostIndex)
        .writeShort(sender)
        .writeByte(rateMbps)
        .writeShort(frameBits);
  }
}
