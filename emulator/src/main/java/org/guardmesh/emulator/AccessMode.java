package org.guardmesh.emulator;

/** How a radio maps a datagram's mark to a queue, and how each queue contends. */
enum AccessMode {
  /** The standard's EDCA parameters, for broadcasts too. */
  EDCA,

  /** Linux in IBSS mode: broadcasts share the best-effort queue, and all queues contend alike. */
  IBSS;

  /** One queue's AIFS and the bounds of its contention window. */
  record Contention(int aifsSlots, int minWindow, int maxWindow) {}

  Contention getContention(AccessCategory category) {
    if (this == IBSS) {
      return new Contention(2, 15, 1023);
    }
    return switch (category) {
      case VO -> new Contention(2, 3, 7);
      case VI -> new Contention(2, 7, 15);
      case BE -> new Contention(3, 15, 1023);
      case BK -> new Contention(7, 15, 1023);
    };
  }

  AccessCategory selectQueue(AccessCategory mark, int destination) {
    return this == IBSS && destination == Network.BROADCAST ? AccessCategory.BE : mark;
  }
}
