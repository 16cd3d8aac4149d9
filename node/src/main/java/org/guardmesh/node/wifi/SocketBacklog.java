package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;

/**
 * Counts the frames of one socket that the driver has not finished transmitting.
 *
 * <p>{@code SIOCOUTQ} reports the kernel memory of those frames. A frame's share of it depends on
 * the kernel and the driver, so it is learned from the increase across a send.
 */
public final class SocketBacklog {
  private static final int SIOCOUTQ = 0x5411;

  /** Sends one frame, and returns false if the socket's buffer is full. */
  public interface Transmission {
    boolean send() throws IOException;
  }

  private record Frame(AccessClass accessClass, int payloadBytes) {}

  private final IntSupplier queuedMemoryReader;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private final int[] memoryByPayloadBytes = new int[Host.MAX_DATAGRAM_BYTES + 1];

  SocketBacklog(IntSupplier queuedMemoryReader) {
    this.queuedMemoryReader = queuedMemoryReader;
  }

  public static SocketBacklog forChannel(SelectableChannel channel) {
    return forDescriptor(Descriptors.getDescriptor(channel));
  }

  static SocketBacklog forDescriptor(int descriptor) {
    int[] result = new int[1];
    return new SocketBacklog(() -> Libc.ioctl(descriptor, SIOCOUTQ, result) == 0 ? result[0] : 0);
  }

  /** Runs {@code transmission}, counts its frame, and returns its result. */
  public boolean sendFrame(AccessClass accessClass, int payloadBytes, Transmission transmission)
      throws IOException {
    int previousMemory = removeTransmittedFrames();
    if (!transmission.send()) {
      return false;
    }
    int queuedMemory = queuedMemoryReader.getAsInt();
    if (queuedMemory > 0) {
      frames.add(new Frame(accessClass, payloadBytes));
      // A frame that leaves meanwhile lowers the increase, so the largest one is the true one.
      int frameMemory = Math.max(payloadBytes, queuedMemory - previousMemory);
      for (int length = payloadBytes;
          length < memoryByPayloadBytes.length && memoryByPayloadBytes[length] < frameMemory;
          length++) {
        memoryByPayloadBytes[length] = frameMemory;
      }
    }
    return true;
  }

  public int getFrameCount(AccessClass accessClass) {
    removeTransmittedFrames();
    int frameCount = 0;
    for (Frame frame : frames) {
      frameCount += frame.accessClass() == accessClass ? 1 : 0;
    }
    return frameCount;
  }

  /** Keeps the fewest recent frames that account for the queued memory, and returns that. */
  private int removeTransmittedFrames() {
    if (frames.isEmpty()) {
      return 0;
    }
    int queuedMemory = queuedMemoryReader.getAsInt();
    int excessMemory = -queuedMemory;
    for (Frame frame : frames) {
      excessMemory += getMemory(frame);
    }
    while (!frames.isEmpty() && getMemory(frames.getFirst()) <= excessMemory) {
      excessMemory -= getMemory(frames.removeFirst());
    }
    return queuedMemory;
  }

  private int getMemory(Frame frame) {
    return memoryByPayloadBytes[frame.payloadBytes()];
  }
}
