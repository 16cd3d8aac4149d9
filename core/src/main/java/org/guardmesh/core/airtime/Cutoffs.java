package org.guardmesh.core.airtime;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * The first ranks that have no airtime in a neighborhood. A node that is limited says so in its
 * beacons.
 *
 * <p>As in pre-congestion notification (RFC 5559) there are two thresholds. The gap between them is
 * what keeps an admitted feed from being displaced by noise, or by the feeds that keep trying.
 *
 * @param admission applies to enhancement, and to flows that are still probing their path
 * @param termination applies to base layers and voice that have been admitted
 */
public record Cutoffs(long admission, long termination) implements Message {
  static final Cutoffs NONE = new Cutoffs(FlowRank.NO_CUTOFF, FlowRank.NO_CUTOFF);
  static final MessageType<Cutoffs> TYPE =
      new MessageType<>(
          61,
          reader ->
              new Cutoffs(
                  reader.readUnsigned(FlowRank.BYTES),
                  reader.getRemaining() == 0
                      ? FlowRank.NO_CUTOFF
                      : reader.readUnsigned(FlowRank.BYTES)));

  /** No cutoff refuses an emergency call, and nothing is admitted that would be terminated. */
  public Cutoffs {
    termination = Math.max(termination, FlowRank.getFirst(FlowClass.VOICE));
    admission = Math.max(Math.min(admission, termination), FlowRank.getFirst(FlowClass.VOICE));
  }

  /** Returns the first rank that a flow which is not probing must not send. */
  public long getSendCutoff() {
    return Math.min(
        termination, Math.max(admission, FlowRank.getFirst(FlowClass.UNREQUESTED_BASE)));
  }

  Cutoffs restrict(Cutoffs other) {
    return new Cutoffs(
        Math.min(admission, other.admission), Math.min(termination, other.termination));
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(admission, FlowRank.BYTES);
    if (termination != FlowRank.NO_CUTOFF) {
      writer.writeUnsigned(termination, FlowRank.BYTES);
    }
  }
}
