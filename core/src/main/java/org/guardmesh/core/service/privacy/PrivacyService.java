package org.guardmesh.core.service.privacy;

import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.routing.RoutingService;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.voice.VoiceApi;

/**
 * Membership and end-to-end encryption, as a layer between clients and the media services, which
 * treat payloads as opaque. docs/internals/keys.md describes it.
 */
public final class PrivacyService {
  private final PrivateVideo video;
  private final PrivateVoice voice;

  /** Creates the layer. {@link #attach} must follow before any other use. */
  public PrivacyService(
      NodeContext context,
      RoutingService routing,
      Keyring keyring,
      VideoApi.Listener videoListener,
      VoiceApi.Listener voiceListener) {
    Decryptor decryptor = new Decryptor(context, routing, keyring);
    Encryptor encryptor = new Encryptor(context, routing, keyring, decryptor);
    video = new PrivateVideo(context, keyring.getDirectory(), encryptor, decryptor, videoListener);
    voice = new PrivateVoice(context, keyring.getDirectory(), encryptor, decryptor, voiceListener);
  }

  /** Sets the media services, whose listeners are {@link #getVideo} and {@link #getVoice}. */
  public void attach(VideoApi meshVideo, VoiceApi meshVoice) {
    video.attach(meshVideo);
    voice.attach(meshVoice);
  }

  public PrivateVideo getVideo() {
    return video;
  }

  public PrivateVoice getVoice() {
    return voice;
  }

  /** The media services accept a little more than a client's limit, for SFrame's header and tag. */
  static void checkPayloadSize(String kind, byte[] payload, int maxBytes) throws RefusedException {
    if (payload.length > maxBytes) {
      throw new RefusedException(
          "too_large", kind + " frame has " + payload.length + " bytes; the limit is " + maxBytes);
    }
  }
}
