package org.guardmesh.core.transport.message;

import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * States that the sender is responsible for taking a chunk to command.
 *
 * @param candidates the devices that may take over, closest to command first; empty in a claim
 * @param cost the chunk's progress: see {@link CustodyRecord#getCost}
 * @param gradientCost the sender's mesh cost to command now
 * @param isRetry whether an earlier offer went unanswered, so that any neighbor may answer this one
 */
public record Custody(
    CommandPath path, int[] candidates, int cost, int gradientCost, boolean isRetry) {
  static final int MAX_CANDIDATE_COUNT = 6;
  private static final CommandPath[] PATHS = CommandPath.values();

  static Custody decode(WireReader reader) {
    int bits = reader.readVarint(2 * CommandPath.RESEND.ordinal() + 1);
    CommandPath path = PATHS[bits >> 1];
    int cost = reader.readU16();
    int gradientCost = reader.readU16();
    int[] candidates = new int[reader.readVarint(MAX_CANDIDATE_COUNT)];
    for (int index = 0; index < candidates.length; index++) {
      candidates[index] = reader.readU16();
    }
    return new Custody(path, candidates, cost, gradientCost, (bits & 1) != 0);
  }

  void encode(WireWriter writer) {
    writer.writeVarint(path.ordinal() << 1 | (isRetry ? 1 : 0));
    writer.writeU16(cost);
    writer.writeU16(gradientCost);
    writer.writeVarint(candidates.length);
    for (int candidate : candidates) {
      writer.writeU16(candidate);
    }
  }

  /** Returns the index of {@code deviceId} among the candidates, or -1. */
  public int indexOf(int deviceId) {
    int index = candidates.length - 1;
    while (index >= 0 && candidates[index] != deviceId) {
      index--;
    }
    return index;
  }
}
