package org.guardmesh.gateway.headset;

import com.sun.jna.Platform;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the key events of one evdev file, or of a named pipe with the same records. */
final class KeyReader extends DeviceThread {
  /** A struct input_event starts with a struct timeval, which has two longs. */
  private static final int TIME_BYTES = Platform.is64Bit() ? 16 : 8;

  private static final int EVENT_BYTES = TIME_BYTES + 8;
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int EV_SYN = 0;
  private static final int EV_KEY = 1;
  private static final int SYN_DROPPED = 3;
  private static final int VALUE_RELEASE = 0;
  private static final int VALUE_PRESS = 1;

  /** Receives each press and release, on the reader's thread. */
  interface Listener {
    void onKey(HeadsetSettings.Key key, boolean isPressed);
  }

  private final Path device;
  private final Listener listener;
  private final Set<Integer> pressedCodes = new HashSet<>();
  private volatile boolean isOpen;

  KeyReader(Path device, Listener listener) {
    super("keys");
    this.device = device;
    this.listener = listener;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Throws an exception unless the device of {@code key} can send it. A pipe can send any. */
  static void checkCapability(HeadsetSettings.Key key) throws IOException {
    if (isPipe(key.device())) {
      return;
    }
    // The bitmap is a list of longs in hexadecimal, the most significant first.
    BigInteger bitmap = BigInteger.ZERO;
    for (String word : Files.readString(getCapabilityFile(key.device())).strip().split(" ", -1)) {
      bitmap = bitmap.shiftLeft(TIME_BYTES / 2 * Byte.SIZE).or(new BigInteger(word, 16));
    }
    if (!bitmap.testBit(key.code())) {
      throw new IOException(key.device() + " has no key with the code " + key.code());
    }
  }

  private static boolean isPipe(Path device) throws IOException {
    return ((Integer) Files.getAttribute(device, "unix:mode") & S_IFMT) == S_IFIFO;
  }

  private static Path getCapabilityFile(Path device) throws IOException {
    return Path.of(
        "/sys/class/input/" + device.toRealPath().getFileName() + "/device/capabilities/key");
  }

  /** Opens {@code device}. With write access, a pipe opens at once and has no end of file. */
  static FileChannel openDevice(Path device) throws IOException {
    if (!isPipe(device) && Files.notExists(getCapabilityFile(device))) {
      throw new IOException(device + ": expected an input device or a named pipe");
    }
    return FileChannel.open(device, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  void useDevice() throws IOException {
    ByteBuffer event = ByteBuffer.allocate(EVENT_BYTES).order(ByteOrder.nativeOrder());
    try (FileChannel channel = openDevice(device)) {
      reportWorking();
      isOpen = true;
      while (!isStopped()) {
        if (channel.read(event) < 0) {
          throw new EOFException(device + ": end of file; expected an input device");
        }
        if (!event.hasRemaining() && !isStopped()) {
          onEvent(
              event.getShort(TIME_BYTES),
              event.getShort(TIME_BYTES + 2),
              event.getInt(TIME_BYTES + 4));
          event.clear();
        }
      }
    }
  }

  @Override
  void onFailure() {
    isOpen = false;
    releaseKeys();
  }

  /** A lost release would keep the microphone open. */
  private void releaseKeys() {
    List.copyOf(pressedCodes).forEach(code -> onEvent(EV_KEY, code, VALUE_RELEASE));
  }

  private void onEvent(int type, int code, int value) {
    if (type == EV_SYN && code == SYN_DROPPED) {
      releaseKeys();
    } else if (type == EV_KEY && value == VALUE_PRESS) {
      pressedCodes.add(code);
      listener.onKey(new HeadsetSettings.Key(device, code), true);
    } else if (type == EV_KEY && value == VALUE_RELEASE && pressedCodes.remove(code)) {
      listener.onKey(new HeadsetSettings.Key(device, code), false);
    }
  }
}
