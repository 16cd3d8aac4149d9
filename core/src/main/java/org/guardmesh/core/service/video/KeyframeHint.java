package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Tells the neighbors that a booting device has a watch, so that a keyframe is in their caches when
 * its key check ends. It names no source, because a revoked device may hold the unchecked key.
 */
record KeyframeHint() implements Message {
  static final MessageType<KeyframeHint> TYPE =
      new MessageType<>(116, reader -> new KeyframeHint());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {}
}
