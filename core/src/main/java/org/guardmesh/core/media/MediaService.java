package org.guardmesh.core.media;

import org.guardmesh.core.api.ClientListener;
import org.guardmesh.core.api.VideoApi;
import org.guardmesh.core.api.VoiceApi;
import org.guardmesh.core.gradient.CommandGradient;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.media.stream.CommandSites;
import org.guardmesh.core.media.stream.Transport;
import org.guardmesh.core.media.video.VideoService;
import org.guardmesh.core.media.voice.VoiceService;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.runtime.NodeContext;
import org.guardmesh.core.security.Keyring;
import org.guardmesh.core.uplink.UplinkService;

/** Video and voice of one node, over one stream transport. */
public final class MediaService {
  private final VideoService video;
  private final VoiceService voice;

  public MediaService(
      NodeContext context,
      LinkLayer link,
      RoutingService routing,
      CommandGradient gradient,
      UplinkService uplink,
      Keyring keyring,
      ClientListener listener) {
    CommandSites sites = new CommandSites(context, link, routing.getFlooder(), keyring);
    Transport transport =
        new Transport(context, link, routing.getFlooder(), gradient, sites, uplink);
    video = new VideoService(context, link, routing.getFlooder(), transport, keyring, listener);
    voice = new VoiceService(context, transport, keyring, listener);
    transport.setListeners(video, voice);
  }

  public VideoApi getVideo() {
    return video;
  }

  public VoiceApi getVoice() {
    return voice;
  }
}
