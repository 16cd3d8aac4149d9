package org.guardmesh.node.rtp;

/**
 * A media packet in sequence.
 *
 * @param isFirst whether it starts a stream, so that nothing before it is related to it
 * @param lostCount how many sequence numbers are missing just before it
 * @param captureTimeUs on the device clock
 */
record ReceivedPacket(RtpPacket packet, boolean isFirst, int lostCount, long captureTimeUs) {}
