package org.guardmesh.core.platform;

import java.util.Arrays;

/** A binary min-heap of timers, with removal by index so that rescheduling allocates nothing. */
public final class TimerQueue {
  private Timer[] heap = new Timer[16];
  private int size;
  private long nextDeadlineUs = Timer.NEVER;

  public Timer createTimer(Runnable action) {
    return new Timer(this, action);
  }

  public long getNextDeadlineUs() {
    return nextDeadlineUs;
  }

  /** Runs every timer whose deadline is at or before {@code nowUs}, earliest first. */
  public void runDueTimers(long nowUs) {
    while (nextDeadlineUs <= nowUs) {
      Timer timer = heap[0];
      remove(timer);
      timer.action.run();
    }
  }

  void add(Timer timer) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    restoreOrder(timer, size++);
    nextDeadlineUs = heap[0].deadlineUs;
  }

  void remove(Timer timer) {
    int index = timer.heapIndex;
    if (index == Timer.NOT_QUEUED) {
      return;
    }
    timer.heapIndex = Timer.NOT_QUEUED;
    Timer last = heap[--size];
    if (index < size) {
      restoreOrder(last, index);
    }
    Arrays.fill(heap, size, size + 1, null);
    nextDeadlineUs = size == 0 ? Timer.NEVER : heap[0].deadlineUs;
  }

  private void restoreOrder(Timer timer, int vacantIndex) {
    int index = vacantIndex;
    while (index > 0 && heap[(index - 1) / 2].deadlineUs > timer.deadlineUs) {
      store(heap[(index - 1) / 2], index);
      index = (index - 1) / 2;
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && heap[child + 1].deadlineUs < heap[child].deadlineUs) {
        child++;
      }
      if (heap[child].deadlineUs >= timer.deadlineUs) {
        break;
      }
      store(heap[child], index);
      index = child;
    }
    store(timer, index);
  }

  private void store(Timer timer, int index) {
    heap[index] = timer;
    timer.heapIndex = index;
  }
}
