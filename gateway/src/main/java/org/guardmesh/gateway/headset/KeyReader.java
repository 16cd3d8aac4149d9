package org.guardmesh.gateway.headset;

import com.sun.jna.Platform;
import java.io.EOFException;
import java.io.IOException;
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

  KeyReader(Path device, Listener listener) {
    super("keys");
    this.device = device;
    this.listener = listener;
  }

  /** Opens {@code device}. With write access, a pipe opens at once and has no end of file. */
  static FileChannel openDevice(Path device) throws IOException {
    if (Files.isRegularFile(device) || Files.isDirectory(device)) {
      throw new IOException(device + ": expected an input device or a named pipe");
    }
    return FileChannel.open(device, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  @Override
  void useDevice() throws IOException {
    ByteBuffer event = ByteBuffer.allocate(EVENT_BYTES).order(ByteOrder.nativeOrder());
    try (FileChannel channel = openDevice(device)) {
      reportWorking();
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

  /** Releases every key, because a lost release would keep the microphone open. */
  @Override
  void onFailure() {
    List.copyOf(pressedCodes).forEach(code -> onEvent(EV_KEY, code, VALUE_RELEASE));
  }

  private void onEvent(int type, int code, int value) {
    if (type == EV_SYN && code == SYN_DROPPED) {
      onFailure();
    } else if (type == EV_KEY && value == VALUE_PRESS) {
      pressedCodes.add(code);
      listener.onKey(new HeadsetSettings.Key(device, code), true);
    } else if (type == EV_KEY && value == VALUE_RELEASE && pressedCodes.remove(code)) {
      listener.onKey(new HeadsetSettings.Key(device, code), false);
    }
  }
}
