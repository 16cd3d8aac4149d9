package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Requests to the kernel over generic netlink. The kernel replies within the system call. */
final class GenericNetlink implements AutoCloseable {
  private static final int BUFFER_BYTES = 16_384;
  private static final int NETLINK_HEADER_BYTES = 16;
  private static final int HEADER_BYTES = NETLINK_HEADER_BYTES + 4;
  private static final int NLMSG_ERROR = 2;
  private static final int NLMSG_DONE = 3;
  private static final int NLM_F_REQUEST = 1;
  private static final int NLM_F_DUMP = 0x300;
  private static final int GENL_ID_CTRL = 16;
  private static final int CTRL_CMD_GETFAMILY = 3;
  private static final int CTRL_ATTR_FAMILY_ID = 1;
  private static final int CTRL_ATTR_FAMILY_NAME = 2;
  private static final int EOPNOTSUPP = 95;

  private final RawSocket socket;
  private int familyId = GENL_ID_CTRL;

  GenericNetlink(String familyName) throws IOException {
    socket = RawSocket.openGenericNetlink(BUFFER_BYTES);
    try {
      byte[] name = (familyName + '\0').getBytes(StandardCharsets.US_ASCII);
      familyId =
          (int)
              requestOne(CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME, name)
                  .getNumber(CTRL_ATTR_FAMILY_ID);
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  /** Returns the reply to a command with one attribute; it is empty if that is unsupported. */
  NetlinkAttributes requestOne(int command, int type, byte[] value) throws IOException {
    List<NetlinkAttributes> replies = sendRequest(command, 0, type, value);
    return replies.isEmpty() ? new NetlinkAttributes(ByteBuffer.allocate(0)) : replies.get(0);
  }

  /**
   * Returns the entries of a dump with one attribute and the flag attributes {@code flagTypes};
   * there are none if that is unsupported.
   */
  List<NetlinkAttributes> requestDump(int command, int type, byte[] value, int... flagTypes)
      throws IOException {
    return sendRequest(command, NLM_F_DUMP, type, value, flagTypes);
  }

  private List<NetlinkAttributes> sendRequest(
      int command, int flags, int type, byte[] value, int... flagTypes) throws IOException {
    ByteBuffer request = socket.clearBuffer().order(ByteOrder.nativeOrder());
    request.putInt(0).putShort((short) familyId).putShort((short) (NLM_F_REQUEST | flags));
    request.putLong(0).put((byte) command).put((byte) 1).putShort((short) 0);
    NetlinkAttributes.writeAttribute(request, type, value);
    for (int flagType : flagTypes) {
      NetlinkAttributes.writeAttribute(request, flagType, new byte[0]);
    }
    request.putInt(0, request.position());
    socket.sendBuffer();
    List<NetlinkAttributes> replies = new ArrayList<>();
    ByteBuffer batch = socket.receive();
    while (batch != null && readBatch(command, batch, replies)) {
      batch = socket.receive();
    }
    return replies;
  }

  /** Adds the messages of {@code batch} to {@code replies}, and returns whether more may follow. */
  private static boolean readBatch(int command, ByteBuffer batch, List<NetlinkAttributes> replies)
      throws IOException {
    int offset = 0;
    while (offset < batch.limit()) {
      int length = batch.getInt(offset);
      int type = batch.getChar(offset + 4);
      if (type == NLMSG_ERROR || type == NLMSG_DONE) {
        int errorNumber = -batch.getInt(offset + NETLINK_HEADER_BYTES);
        if (errorNumber > 0 && errorNumber != EOPNOTSUPP) {
          throw new IOException(
              "netlink command " + command + " failed: " + Libc.strerror(errorNumber));
        }
        return false;
      }
      byte[] attributes = new byte[length - HEADER_BYTES];
      batch.get(offset + HEADER_BYTES, attributes);
      replies.add(new NetlinkAttributes(ByteBuffer.wrap(attributes)));
      offset += NetlinkAttributes.alignLength(length);
    }
    return true;
  }

  @Override
  public void close() {
    socket.close();
  }
}
