package org.guardmesh.core.testing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.guardmesh.core.platform.Storage;

/** A device's disk that can be full, stall, or lose power in the middle of a chosen operation. */
public final class FaultyDisk implements Storage {
  /** What a power loss leaves of the operation that it interrupts. */
  public enum Tear {
    NOTHING,
    PREFIX,
    GARBAGE,
    EVERYTHING
  }

  private final TestDevice device;
  private final List<Runnable> stalledOperations = new ArrayList<>();
  private boolean isFull;
  private boolean isOutOfInodes;
  private boolean isStalled;
  private boolean isDeleteFailing;
  private boolean isSyncFailing;
  private boolean isReserveFailing;
  private int readCount;
  private Predicate<String> unreadableNames = name -> false;
  private Predicate<String> unsyncedNames = name -> false;
  private boolean hasReserve;
  private int operationsUntilCrash = -1;
  private Tear tear = Tear.NOTHING;
  private boolean hasCrashed;

  public FaultyDisk(TestDevice device) {
    this.device = device;
  }

  /** Makes each append store half of its bytes and fail. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes each append fail without creating its file. */
  public void setOutOfInodes(boolean isOutOfInodes) {
    this.isOutOfInodes = isOutOfInodes;
  }

  /** Makes each append and reserve write fail, and leave its bytes in the page cache. */
  public void setSyncFailing(boolean isSyncFailing) {
    this.isSyncFailing = isSyncFailing;
  }

  /** Makes each write to the reserve fail without effect. */
  public void setReserveFailing(boolean isReserveFailing) {
    this.isReserveFailing = isReserveFailing;
  }

  public int getReadCount() {
    return readCount;
  }

  /** Makes each read of a file whose name matches fail. */
  public void setUnreadable(Predicate<String> names) {
    unreadableNames = names;
  }

  /** Makes start-up's sync of a file whose name matches fail. */
  public void setUnsyncedAtStartup(Predicate<String> names) {
    unsyncedNames = names;
  }

  /** Makes each deletion fail and leave its file. */
  public void setDeleteFailing(boolean isDeleteFailing) {
    this.isDeleteFailing = isDeleteFailing;
  }

  /** Gives later boots a reserve. Without it, the disk is one that was full at its first boot. */
  public void allocateReserve() {
    hasReserve = true;
  }

  @Override
  public Reserve openReserve() {
    return hasReserve ? new MemoryReserve() : null;
  }

  @Override
  public boolean isSyncedAtStartup(String name) {
    return !isSyncFailing && !unsyncedNames.test(name);
  }

  /** Holds appends back, or lets the held ones proceed. */
  public void setStalled(boolean isStalled) {
    this.isStalled = isStalled;
    if (!isStalled) {
      stalledOperations.forEach(Runnable::run);
      stalledOperations.clear();
    }
  }

  /** Cuts the power during the operation after the next {@code operationCount}. */
  public void crashAfter(int operationCount, Tear newTear) {
    operationsUntilCrash = operationCount;
    tear = newTear;
  }

  /** Returns whether the power was cut since the previous call. */
  public boolean pollCrash() {
    boolean result = hasCrashed;
    hasCrashed = false;
    return result;
  }

  @Override
  public List<String> listFiles() {
    return device.listFiles();
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    readCount++;
    if (unreadableNames.test(name)) {
      throw new IOException("Input/output error");
    }
    return device.readFile(name);
  }

  @Override
  public void append(String name, byte[] bytes, Completion completion) {
    if (isStalled) {
      stalledOperations.add(() -> append(name, bytes, completion));
    } else if (operationsUntilCrash-- == 0) {
      device.append(name, tearWrite(bytes), failure -> crash());
    } else if (isOutOfInodes) {
      device.delete(
          "", failure -> completion.onComplete(new IOException("No space left on device")));
    } else if (isFull) {
      device.append(
          name,
          Arrays.copyOf(bytes, bytes.length / 2),
          failure -> completion.onComplete(new IOException("No space left on device")));
    } else if (isSyncFailing) {
      device.append(
          name,
          bytes.clone(),
          failure -> completion.onComplete(new IOException("Input/output error")));
    } else {
      // The copy lets a test corrupt one of two files that got the same array.
      device.append(name, bytes.clone(), completion);
    }
  }

  @Override
  public void delete(String name, Completion completion) {
    if (operationsUntilCrash-- == 0) {
      device.delete(tear == Tear.NOTHING ? "" : name, failure -> crash());
    } else if (isDeleteFailing) {
      device.delete("", failure -> completion.onComplete(new IOException("Input/output error")));
    } else {
      device.delete(name, completion);
    }
  }

  private byte[] tearWrite(byte[] bytes) {
    return switch (tear) {
      case NOTHING -> new byte[0];
      case PREFIX -> Arrays.copyOf(bytes, bytes.length * 2 / 3);
      case GARBAGE -> {
        byte[] garbage = new byte[bytes.length];
        new SplittableRandom(bytes.length).nextBytes(garbage);
        yield garbage;
      }
      case EVERYTHING -> bytes;
    };
  }

  private void crash() {
    hasCrashed = true;
    device.crash();
  }

  private final class MemoryReserve implements Reserve {
    @Override
    public byte[] readContents() throws IOException {
      return device.getFiles().containsKey("reserve") ? readFile("reserve") : new byte[0];
    }

    @Override
    public void writeRange(int offset, byte[] bytes, Completion completion) {
      device.completeLater(
          () -> {
            if (!isReserveFailing) {
              storeRange(offset, bytes);
            }
          },
          failure ->
              completion.onComplete(
                  isReserveFailing || isSyncFailing
                      ? new IOException("Input/output error")
                      : null));
    }

    private void storeRange(int offset, byte[] bytes) {
      byte[] previous = device.getFiles().getOrDefault("reserve", new byte[0]);
      byte[] contents = Arrays.copyOf(previous, Math.max(previous.length, offset + bytes.length));
      System.arraycopy(bytes, 0, contents, offset, bytes.length);
      device.getFiles().put("reserve", contents);
    }
  }
}
