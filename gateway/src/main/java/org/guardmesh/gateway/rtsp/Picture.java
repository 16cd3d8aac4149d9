package org.guardmesh.gateway.rtsp;

import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.rtp.Packetizer;

/**
 * A frame as RTP payloads, which all of its players share.
 *
 * @param captureUs a lower bound on this process's clock
 */
record Picture(Packetizer.Payloads payloads, boolean isKeyframe, long captureUs) {
  boolean isExpired(long nowUs) {
    return nowUs - captureUs > VideoFrame.MAX_AGE_US;
  }
}
