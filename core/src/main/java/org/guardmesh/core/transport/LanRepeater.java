package org.guardmesh.core.transport;

import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.egress.Egress;
import org.guardmesh.core.transport.send.ForwardingEngine;
import org.guardmesh.core.transport.send.NextHopPolicy;

/** Repeats one stream's chunks on the LAN; see {@link LinkLayer#isLanRepeaterFor}. */
final class LanRepeater implements NextHopPolicy {
  private final LinkLayer link;
  private final ForwardingEngine.StreamQueue queue;

  LanRepeater(LinkLayer link, ForwardingEngine.StreamQueue queue) {
    this.link = link;
    this.queue = queue;
  }

  /** Handles a symbol after it was added. A chunk's symbols can come from several senders. */
  void onSymbol(Neighbor sender, Chunk chunk, long nowUs) {
    if (link.isLanRepeaterFor(sender)) {
      chunk.requestLanRepeat();
    }
    if (chunk.tryStartLanRepeat()) {
      queue.submit(this, chunk, Egress.LAN, chunk.getHeader().getSymbolCount(), nowUs);
    }
  }

  @Override
  public boolean isPending(Chunk chunk, Egress egress) {
    return true;
  }

  @Override
  public void onShed(Chunk chunk, long nowUs) {
    // The LAN needs no grant.
  }
}
