package org.guardmesh.gateway.patch;

import org.guardmesh.node.codec.OpusPackets;

/** The formats of a radio gateway's RTP stream (RFC 3551, RFC 7587). */
enum RadioCodec {
  PCMU(0, 8_000, 8_000),
  PCMA(8, 8_000, 8_000),
  OPUS(111, OpusPackets.SAMPLE_RATE_HZ, 16_000);

  private final int defaultPayloadType;
  private final int clockRateHz;
  private final int sampleRateHz;

  RadioCodec(int defaultPayloadType, int clockRateHz, int sampleRateHz) {
    this.defaultPayloadType = defaultPayloadType;
    this.clockRateHz = clockRateHz;
    this.sampleRateHz = sampleRateHz;
  }

  int getDefaultPayloadType() {
    return defaultPayloadType;
  }

  /** Returns the rate of the RTP timestamps. */
  int getClockRateHz() {
    return clockRateHz;
  }

  /** Returns the rate at which the patch processes the radio's speech. */
  int getSampleRateHz() {
    return sampleRateHz;
  }
}
