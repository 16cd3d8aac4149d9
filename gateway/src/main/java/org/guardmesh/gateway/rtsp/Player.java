package org.guardmesh.gateway.rtsp;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.gateway.rtsp.RtspSettings.User;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.rtp.Packetizer;
import org.guardmesh.node.rtp.RtpSender;

/** One client's RTP stream. It never waits for the client: it drops up to the next keyframe. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Player {
  private static final long MIN_FRAME_INTERVAL_US = 1_000;

  private final Channel channel;
  private final StreamPath path;
  private final User user;
  private final String peer;
  private final RtpSender sender;
  private boolean needsKeyframe = true;
  private long previousTimeUs = Long.MIN_VALUE;

  /** When the placeholder starts, unless a picture is sent first. */
  private long blankUs;

  Player(Channel channel, int channelId, StreamPath path, User user, String peer) {
    this.channel = channel;
    this.path = path;
    this.user = user;
    this.peer = peer;
    sender =
        new RtpSender(
            Packetizer.VIDEO_CLOCK_RATE_HZ,
            packet -> writePacket(channelId, packet),
            report -> writePacket(channelId + 1, report));
  }

  StreamPath getPath() {
    return path;
  }

  User getUser() {
    return user;
  }

  /** Prepares for the pictures of another feed, or of none. Only a live one is waited for. */
  void restart(boolean isLive) {
    needsKeyframe = true;
    blankUs = DeviceClock.getLocalTimeUs() + (isLive ? VideoFrame.MAX_AGE_US : 0);
  }

  /** Returns whether a keyframe would start this player now. */
  boolean isWaiting() {
    return needsKeyframe && channel.isWritable();
  }

  void sendPicture(Picture picture, long nowUs) {
    needsKeyframe =
        (needsKeyframe && !picture.isKeyframe())
            || picture.isExpired(nowUs)
            || !channel.isWritable();
    if (!needsKeyframe) {
      blankUs = nowUs + VideoFrame.MAX_AGE_US;
      writePicture(picture.payloads(), picture.captureUs(), nowUs);
    }
  }

  /** A video system would otherwise keep showing the last picture as if it were live. */
  void sendPlaceholderIfDue(Packetizer.Payloads placeholder, long nowUs) {
    if (nowUs >= blankUs && path.codec() == VideoCodec.H264 && channel.isWritable()) {
      needsKeyframe = true;
      writePicture(placeholder, nowUs, nowUs);
    }
  }

  void close(String cause) {
    Log.warn("rtsp: closed " + this + ": " + cause);
    channel.close();
  }

  private void writePicture(Packetizer.Payloads payloads, long timeUs, long nowUs) {
    // Capture times are bounds that can step back, and a receiver drops frames that do not advance.
    previousTimeUs = Math.max(timeUs, previousTimeUs + MIN_FRAME_INTERVAL_US);
    int remaining = payloads.chunks().size();
    for (byte[] chunk : payloads.chunks()) {
      sender.sendPacket(payloads.payloadType(), --remaining == 0, previousTimeUs, chunk, nowUs);
    }
    channel.flush();
  }

  private void writePacket(int channelId, byte[] packet) {
    channel.write(
        Unpooled.buffer(RequestDecoder.INTERLEAVED_HEADER_BYTES + packet.length)
            .writeByte(RequestDecoder.INTERLEAVED_MARKER)
            .writeByte(channelId)
            .writeShort(packet.length)
            .writeBytes(packet));
  }

  @Override
  public String toString() {
    return path + " for " + user.name() + " at " + peer;
  }
}
