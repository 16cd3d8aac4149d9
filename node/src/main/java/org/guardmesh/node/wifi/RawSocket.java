package org.guardmesh.node.wifi;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A non-blocking Linux packet or netlink socket, with one buffer for both directions. */
final class RawSocket implements AutoCloseable {
  private static final int AF_NETLINK = 16;
  private static final int AF_PACKET = 17;
  private static final int NETLINK_GENERIC = 16;
  private static final short ETH_P_ALL = 3;
  private static final int SOCK_RAW = 3;
  private static final int SOCK_NONBLOCK = 0x800;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SO_RCVBUF = 8;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int SOCKADDR_LL_BYTES = 20;
  private static final int FILTER_INSTRUCTION_BYTES = 8;
  private static final int EPERM = 1;
  private static final int EAGAIN = 11;
  private static final int KERNEL_BUFFER_BYTES = 1 << 20;

  private final int descriptor;
  private final ByteBuffer buffer;
  private final Pointer bufferPointer;
  private boolean isClosed;

  private RawSocket(int domain, int protocol, int bufferBytes) throws IOException {
    descriptor = Libc.socket(domain, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol);
    if (descriptor < 0 && domain == AF_PACKET && Native.getLastError() == EPERM) {
      throw new IOException(
          "injection needs the capability CAP_NET_RAW; use guardmesh.service or run as root");
    }
    checkResult("socket", descriptor);
    buffer = ByteBuffer.allocateDirect(bufferBytes);
    bufferPointer = Native.getDirectBufferPointer(buffer);
  }

  static RawSocket openGenericNetlink(int bufferBytes) throws IOException {
    return new RawSocket(AF_NETLINK, NETLINK_GENERIC, bufferBytes);
  }

  /**
   * Opens a packet socket on an interface.
   *
   * @param filter the classic BPF program that selects received frames, or null to only send
   */
  static RawSocket openPacket(int interfaceIndex, byte @Nullable [] filter, int bufferBytes)
      throws IOException {
    // Protocol 0 receives nothing, so no frame arrives before the filter is attached.
    RawSocket socket = new RawSocket(AF_PACKET, 0, bufferBytes);
    try (Memory size = new Memory(Integer.BYTES)) {
      size.setInt(0, KERNEL_BUFFER_BYTES);
      setOption(socket.descriptor, filter == null ? SO_SNDBUF : SO_RCVBUF, size);
      ByteBuffer address = ByteBuffer.allocate(SOCKADDR_LL_BYTES);
      if (filter != null) {
        attachFilter(socket.descriptor, filter);
        address.putShort(2, ETH_P_ALL);
      }
      address.order(ByteOrder.nativeOrder());
      address.putShort(0, (short) AF_PACKET).putInt(4, interfaceIndex);
      checkResult("bind", Libc.bind(socket.descriptor, address.array(), SOCKADDR_LL_BYTES));
      return socket;
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  static void attachFilter(int descriptor, byte[] filter) throws IOException {
    attachProgram(descriptor, SO_ATTACH_FILTER, filter);
  }

  static void attachProgram(int descriptor, int option, byte[] filter) throws IOException {
    int headerBytes = 2 * Native.POINTER_SIZE;
    try (Memory instructions = new Memory(filter.length);
        Memory program = new Memory(headerBytes)) {
      instructions.write(0, filter, 0, filter.length);
      program.setShort(0, (short) (filter.length / FILTER_INSTRUCTION_BYTES));
      program.setPointer(Native.POINTER_SIZE, instructions);
      setOption(descriptor, option, program);
    }
  }

  private static void setOption(int descriptor, int option, Memory value) throws IOException {
    checkResult(
        "setsockopt", Libc.setsockopt(descriptor, SOL_SOCKET, option, value, (int) value.size()));
  }

  int getDescriptor() {
    return descriptor;
  }

  /** Returns the empty buffer, for the caller to fill before {@link #sendBuffer}. */
  ByteBuffer clearBuffer() {
    return buffer.clear();
  }

  /** Sends the buffer up to its position, and returns false if the kernel's buffer is full. */
  boolean sendBuffer() throws IOException {
    return checkResult("send", Libc.send(descriptor, bufferPointer, buffer.position(), 0)) >= 0;
  }

  /** Returns the next message, which is valid until the next call, or null if none is waiting. */
  @Nullable ByteBuffer receive() throws IOException {
    int byteCount = checkResult("recv", Libc.recv(descriptor, bufferPointer, buffer.capacity(), 0));
    return byteCount < 0 ? null : buffer.clear().limit(byteCount);
  }

  private static int checkResult(String call, int result) throws IOException {
    int errorNumber = result < 0 ? Native.getLastError() : 0;
    if (errorNumber != 0 && errorNumber != EAGAIN) {
      throw new IOException(call + " failed: " + Libc.strerror(errorNumber));
    }
    return result;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      Libc.close(descriptor);
    }
  }
}
