# inputs-6: payload types are ignored

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Symptom.** A metadata packet before each keyframe left no picture decodable, and G.711 was played as Opus.

**Fix.** An input has no session description, so it learns the type from the content. For video, an SPS, a VP8 start code or a first keyframe confirms a type. For speech, it is a valid Opus packet of
over 16 bytes, which no DTMF event or comfort noise is. Until then any dynamic type may replace the present one, so a stream that starts with metadata is not lost.

A packet of another type may use up a sequence number, as RFC 4733's do, or repeat the next one. So its number is neither waited for nor refused.

**Wrong guesses.** That an unconfirmed stream's packets could be passed on when it is replaced. The metadata then counted as a picture without a keyframe, and the export began with a false gap.

That an SPS is the first unit of its packet. ffmpeg aggregates it behind a delimiter or an SEI, and a restart with another payload type was ignored until the feed ended.

**Rejected.** A required configuration key: the released documentation says that the type is ignored, so existing files have none.

**Limit.** Random bytes are often valid Opus. Another codec with a dynamic type is played until four of its packets have been invalid.

**Tests.** `DeviantCameraTest.otherPayloadTypeIsIgnored`; in `OpusDepacketizerTest`, the tests of G.711, of a dynamic type and of telephone events.
