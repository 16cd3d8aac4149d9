package org.guardmesh.core.api;

import java.util.function.BooleanSupplier;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.uplink.UplinkService;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoService;
import org.guardmesh.core.service.voice.VoiceApi;
import org.guardmesh.core.service.voice.VoiceService;
import org.guardmesh.core.transport.Transport;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.site.CommandSites;

/** Video and voice of one node, over one stream transport. */
public final class MediaService {
  private final CommandSites sites;
  private final VideoService video;
  private final VoiceService voice;

  public MediaService(
      NodeContext context,
      LinkLayer link,
      RadioAirtime airtime,
      RoutingService routing,
      CommandGradient gradient,
      UplinkService uplink,
      Keyring keyring,
      Storage storage,
      BooleanSupplier hasEmergency,
      VideoApi.Listener videoListener,
      VoiceApi.Listener voiceListener) {
    sites = new CommandSites(context, routing.getFlooder(), gradient, keyring);
    link.getUplinkPort().setSpanStartListener(sites::requestAnnouncements);
    Transport transport = new Transport(context, link, airtime, routing, gradient, uplink, sites);
    video =
        new VideoService(
            context,
            link,
            routing,
            gradient,
            sites,
            transport,
            keyring,
            storage,
            hasEmergency,
            videoListener);
    voice =
        new VoiceService(
            context,
            link,
            routing.getFlooder(),
            gradient.getLanMembers(),
            transport,
            keyring,
            voiceListener);
    transport.setListener(MediaProfile.VIDEO, video);
    transport.setListener(MediaProfile.VOICE, voice);
  }

  public VideoApi getVideo() {
    return video;
  }

  public VoiceApi getVoice() {
    return voice;
  }

  CommandSites getSites() {
    return sites;
  }
}
