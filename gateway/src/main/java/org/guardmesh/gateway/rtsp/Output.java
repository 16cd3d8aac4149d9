package org.guardmesh.gateway.rtsp;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.gateway.client.DeviceClock;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.rtp.Packetizer;

/** One feed in one codec, with its players. */
final class Output {
  private final VideoCodec codec;
  private final Packetizer packetizer = new Packetizer();
  private final List<Player> players = new ArrayList<>();

  /** The pictures from the last keyframe on, until that expires. They start a new player. */
  private final List<Picture> recentPictures = new ArrayList<>();

  Output(VideoCodec codec) {
    this.codec = codec;
  }

  List<Player> getPlayers() {
    return players;
  }

  void addPlayer(Player player) {
    players.add(player);
    long nowUs = DeviceClock.getLocalTimeUs();
    recentPictures.forEach(picture -> player.sendPicture(picture, nowUs));
  }

  void sendFrame(boolean isKeyframe, long captureUs, byte[] payload) {
    long nowUs = DeviceClock.getLocalTimeUs();
    Picture picture =
        new Picture(packetizer.splitPicture(codec, isKeyframe, payload), isKeyframe, captureUs);
    if (isKeyframe || (!recentPictures.isEmpty() && recentPictures.get(0).isExpired(nowUs))) {
      recentPictures.clear();
    }
    if (isKeyframe || !recentPictures.isEmpty()) {
      recentPictures.add(picture);
    }
    players.forEach(player -> player.sendPicture(picture, nowUs));
  }
}
