package org.guardmesh.node.wifi;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.guardmesh.core.wire.DatagramCodec;

/**
 * The classic BPF program that passes only this mesh's frames to this device. A monitor interface
 * also delivers the fans' traffic, unicast between other devices and a copy of each own frame; the
 * kernel drops those without waking the node.
 */
final class FrameFilter {
  private static final int LOAD_BYTE = 0x30;
  private static final int LOAD_HALF = 0x28;
  private static final int LOAD_INDEXED_WORD = 0x40;
  private static final int LOAD_INDEXED_HALF = 0x48;
  private static final int LOAD_INDEXED_BYTE = 0x50;
  private static final int SHIFT_LEFT = 0x64;
  private static final int OR_INDEX = 0x4c;
  private static final int COPY_TO_INDEX = 0x07;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int JUMP_IF_SET = 0x45;
  private static final int RETURN = 0x06;
  private static final int MODULO = 0x94;
  private static final int RETURN_ACCUMULATOR = 0x16;
  private static final int ACCEPT = 0xffff;
  private static final int DROP = 0;
  private static final int UDP_HEADER_BYTES = 8;
  private static final int MAX_PROGRAM_BYTES = 512;

  private final ByteBuffer program =
      ByteBuffer.allocate(MAX_PROGRAM_BYTES).order(ByteOrder.nativeOrder());

  private FrameFilter() {}

  /** Returns the program of a UDP socket that takes the deferrable datagrams, or the others. */
  static byte[] compileUdpProgram(boolean isDeferrable) {
    FrameFilter filter = new FrameFilter();
    filter.addDeferrableRule(LOAD_BYTE, UDP_HEADER_BYTES, isDeferrable);
    filter.addStatement(RETURN, ACCEPT);
    return filter.toBytes();
  }

  /** Returns the same for a packet socket. */
  static byte[] compileProgram(long ownAddress, boolean isDeferrable) {
    FrameFilter filter = new FrameFilter();
    filter.loadHeaderOffset();
    filter.addStatement(LOAD_INDEXED_BYTE, 0);
    filter.addJumpIfEqual(InjectedFrames.QOS_DATA_TYPE, 1, 0);
    filter.addStatement(RETURN, DROP);
    filter.addAddressRule(InjectedFrames.BSSID_OFFSET, RadioAddresses.BSSID, false, DROP);
    filter.addDeferrableRule(LOAD_INDEXED_BYTE, InjectedFrames.PAYLOAD_OFFSET, isDeferrable);
    filter.addAddressRule(InjectedFrames.SENDER_OFFSET, ownAddress, true, DROP);
    filter.addAddressRule(InjectedFrames.RECEIVER_OFFSET, RadioAddresses.BROADCAST, true, ACCEPT);
    filter.addAddressRule(InjectedFrames.RECEIVER_OFFSET, ownAddress, true, ACCEPT);
    filter.addStatement(RETURN, DROP);
    return filter.toBytes();
  }

  /**
   * Returns the program whose result is the 16-bit field at {@code offset} modulo {@code divisor}.
   */
  static byte[] compileModuloProgram(int offset, int divisor) {
    FrameFilter filter = new FrameFilter();
    filter.addStatement(LOAD_HALF, offset);
    filter.addStatement(MODULO, divisor);
    filter.addStatement(RETURN_ACCUMULATOR, 0);
    return filter.toBytes();
  }

  private void addDeferrableRule(int loadOpcode, int datagramOffset, boolean isDeferrable) {
    addStatement(loadOpcode, datagramOffset);
    addJump(JUMP_IF_SET, DatagramCodec.DEFERRABLE_FLAG, isDeferrable ? 1 : 0, isDeferrable ? 0 : 1);
    addStatement(RETURN, DROP);
  }

  private byte[] toBytes() {
    byte[] bytes = new byte[program.position()];
    program.get(0, bytes);
    return bytes;
  }

  /** Sets the index register to the radiotap length, which is little-endian. */
  private void loadHeaderOffset() {
    addStatement(LOAD_BYTE, InjectedFrames.RADIOTAP_LENGTH_OFFSET + 1);
    addStatement(SHIFT_LEFT, 8);
    addStatement(COPY_TO_INDEX, 0);
    addStatement(LOAD_BYTE, InjectedFrames.RADIOTAP_LENGTH_OFFSET);
    addStatement(OR_INDEX, 0);
    addStatement(COPY_TO_INDEX, 0);
  }

  /** Returns {@code verdict} if the comparison with {@code address} gives {@code isEqual}. */
  private void addAddressRule(int offset, long address, boolean isEqual, int verdict) {
    int mismatchSkipCount = isEqual ? 1 : 0;
    addStatement(LOAD_INDEXED_WORD, offset);
    addJumpIfEqual((int) (address >>> 16), 0, 2 + mismatchSkipCount);
    addStatement(LOAD_INDEXED_HALF, offset + Integer.BYTES);
    addJumpIfEqual((int) address & 0xffff, 1 - mismatchSkipCount, mismatchSkipCount);
    addStatement(RETURN, verdict);
  }

  private void addStatement(int opcode, int operand) {
    program.putShort((short) opcode).putShort((short) 0).putInt(operand);
  }

  private void addJumpIfEqual(int operand, int equalSkipCount, int unequalSkipCount) {
    addJump(JUMP_IF_EQUAL, operand, equalSkipCount, unequalSkipCount);
  }

  private void addJump(int opcode, int operand, int trueSkipCount, int falseSkipCount) {
    program.putShort((short) opcode).put((byte) trueSkipCount);
    program.put((byte) falseSkipCount).putInt(operand);
  }
}
