package org.guardmesh.emulator;

/** The driver's end of a {@link Network}. */
public interface Receiver<P> {
  /**
   * Delivers one transmission at {@link Network#getTimeUs}. It may call {@link Network#send}.
   *
   * @param receptions is reused after the call
   */
  void onDelivery(LinkType linkType, int sender, P payload, Receptions receptions);
}
