package org.guardmesh.node.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.guardmesh.core.platform.AccessClass;

/**
 * The emulated interface signals of one host's devices, in a memory-mapped file that the emulator
 * writes. Like a driver's statistics, they are current whenever a node reads them and wake nobody.
 */
public final class EmulatorSignals {
  private static final int SLOT_BYTES = 64;
  private static final int FILE_BYTES = SLOT_BYTES << 16;
  private static final int FLAGS_OFFSET = 0;
  private static final int BUSY_US_OFFSET = 8;
  private static final int WALL_STEP_MS_OFFSET = 16;
  private static final int DEQUEUED_COUNTS_OFFSET = 24;
  private static final int HAS_RADIO_SIGNALS = 1;
  private static final int IS_UPLINK_ATTACHED = 2;

  private final ByteBuffer slots;

  /** Maps {@code file}, creating it as a sparse file if it does not exist. */
  public EmulatorSignals(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      slots =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES).order(ByteOrder.nativeOrder());
    }
  }

  public void setFlags(int deviceId, boolean hasRadioSignals, boolean isUplinkAttached) {
    slots.putInt(
        SLOT_BYTES * deviceId + FLAGS_OFFSET,
        (hasRadioSignals ? HAS_RADIO_SIGNALS : 0) | (isUplinkAttached ? IS_UPLINK_ATTACHED : 0));
  }

  public boolean hasRadioSignals(int deviceId) {
    return (slots.getInt(SLOT_BYTES * deviceId + FLAGS_OFFSET) & HAS_RADIO_SIGNALS) != 0;
  }

  public boolean isUplinkAttached(int deviceId) {
    return (slots.getInt(SLOT_BYTES * deviceId + FLAGS_OFFSET) & IS_UPLINK_ATTACHED) != 0;
  }

  public void setBusyUs(int deviceId, long busyUs) {
    slots.putLong(SLOT_BYTES * deviceId + BUSY_US_OFFSET, busyUs);
  }

  public long getBusyUs(int deviceId) {
    return slots.getLong(SLOT_BYTES * deviceId + BUSY_US_OFFSET);
  }

  /** Sets the sum of the steps that the device's wall clock has made. */
  public void setWallClockStepMs(int deviceId, long stepMs) {
    slots.putLong(SLOT_BYTES * deviceId + WALL_STEP_MS_OFFSET, stepMs);
  }

  public long getWallClockStepMs(int deviceId) {
    return slots.getLong(SLOT_BYTES * deviceId + WALL_STEP_MS_OFFSET);
  }

  /** Sets the cumulative number of radio frames of one class that were transmitted or dropped. */
  public void setDequeuedCount(int deviceId, AccessClass accessClass, int frameCount) {
    slots.putInt(getDequeuedCountIndex(deviceId, accessClass), frameCount);
  }

  public int getDequeuedCount(int deviceId, AccessClass accessClass) {
    return slots.getInt(getDequeuedCountIndex(deviceId, accessClass));
  }

  private static int getDequeuedCountIndex(int deviceId, AccessClass accessClass) {
    return SLOT_BYTES * deviceId + DEQUEUED_COUNTS_OFFSET + Integer.BYTES * accessClass.ordinal();
  }
}
