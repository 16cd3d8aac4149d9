# inputs-10: Opus packets of over 400 bytes are dropped silently

**Found by:** independent test of cameras and radio gateways on node processes (model-run).

**Fix.** Such a packet is split into its frames (RFC 6716, section 3.2), which needs no codec: 60 ms at 96 kbps becomes three frames of about 240 bytes. A single frame of over 400 bytes is stored, and reported.

**Rejected.** Raising the mesh's limit: a gateway at 256 kbps would take the airtime of eight talkers at 32 kbps.

**Found with ffmpeg afterwards.** Packets of 2.5 ms lost 28 of 1,201 frames while they waited for the floor, because the queue held 20 frames of any length. It now holds each until its deadline.

**Tests.** `RtpGatewayTest.shortPacketsWaitForTheFloorUntilTheirDeadline`, `OpusDepacketizerTest.largePacketIsSplitIntoItsFrames`, `RtpGatewayTest.storesAnOpusFrameThatIsTooLargeToSend`.
