package org.guardmesh.core.service.voice;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The flooded {@code interest} of one command site.
 *
 * @param siteId the lowest screen ID on the site's LAN
 * @param version increases, modulo 2^16, with each demand of the site
 * @param lifetimeUs how long the demand holds unless a newer one replaces it
 */
record VoiceDemand(int siteId, int version, long lifetimeUs, VoiceInterest interest)
    implements Message {
  static final MessageType<VoiceDemand> TYPE = new MessageType<>(69, VoiceDemand::decode);

  static final long MAX_LIFETIME_US = 30_000_000;

  private static final long LIFETIME_UNIT_US = 100_000;

  /** A version that is further behind belongs to a screen that has restarted. */
  private static final int MAX_REORDERED_COUNT = 32;

  private static VoiceDemand decode(WireReader reader) {
    return new VoiceDemand(
        reader.readU16(),
        reader.readU16(),
        reader.readVarint((int) (MAX_LIFETIME_US / LIFETIME_UNIT_US)) * LIFETIME_UNIT_US,
        VoiceInterest.decode(reader));
  }

  /** Returns whether {@code other} of the same site has overtaken this demand. */
  boolean precedes(VoiceDemand other) {
    int lag = (other.version - version) & 0xffff;
    return lag > 0 && lag <= MAX_REORDERED_COUNT;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(siteId);
    writer.writeU16(version);
    writer.writeVarint(lifetimeUs / LIFETIME_UNIT_US);
    interest.encode(writer);
  }
}
