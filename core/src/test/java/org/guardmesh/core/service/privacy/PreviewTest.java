package org.guardmesh.core.service.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.StaffedChain.SCREEN_ID;
import static org.guardmesh.core.testing.StaffedChain.assertRefused;

import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoApi;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.testing.StaffedChain;
import org.junit.jupiter.api.Test;

/** Previews from a camera's session to a viewer's. The test carries them in place of the mesh. */
final class PreviewTest {
  private static final int CAMERA_ID = 1;
  private static final String PICTURE = "a still of the incident";

  private final StaffedChain chain = new StaffedChain();
  private final List<Preview> sentPreviews = new ArrayList<>();

  /** A client that records its preview events as text. */
  private final class Client implements SessionListener {
    final List<String> events = new ArrayList<>();
    final ClientSession session;

    Client(int deviceId) {
      session = chain.getClient(deviceId).getSessions().open(this);
    }

    @Override
    public void onPreviewRequest() {
      events.add("request");
    }

    @Override
    public void onPreview(int source, Preview preview) {
      events.add(preview.number() + ": " + getText(preview));
    }
  }

  @Test
  void onlyThePublisherIsAskedAndOnlyWatchersGetAFreshPreview() throws RefusedException {
    Client camera = startCamera();
    Client besideCamera = new Client(CAMERA_ID);
    Client viewer = startViewer(SCREEN_ID);
    Client besideViewer = new Client(SCREEN_ID);

    getVideo(CAMERA_ID).onPreviewRequest();
    camera.session.publishPreview(createPreview(7));
    camera.session.publishPreview(createPreview(8));
    deliverPreview(SCREEN_ID, sentPreviews.get(0), 0);
    deliverPreview(SCREEN_ID, sentPreviews.get(1), VideoFrame.MAX_AGE_US + 1);

    assertThat(camera.events).containsExactly("request");
    assertThat(viewer.events).containsExactly("7: " + PICTURE);
    assertThat(besideCamera.events).isEmpty();
    assertThat(besideViewer.events).isEmpty();
  }

  @Test
  void refusesPreviewsOfAnotherClientOutOfOrderEmptyOrOversized() throws RefusedException {
    ClientSession camera = startCamera().session;
    camera.publishPreview(createPreview(3));

    assertRefused(
        "not_publishing", () -> new Client(CAMERA_ID).session.publishPreview(createPreview(4)));
    assertRefused("invalid", () -> camera.publishPreview(createPreview(3)));
    assertRefused("invalid", () -> camera.publishPreview(new Preview(4, 0, new byte[0])));
    byte[] oversized = new byte[Preview.MAX_PAYLOAD_BYTES + 1];
    assertRefused("too_large", () -> camera.publishPreview(new Preview(4, 0, oversized)));
    camera.publishPreview(createPreview(4));
    assertThat(sentPreviews).extracting(Preview::number).containsExactly(3L, 4L);
  }

  @Test
  void restrictedPreviewIsReadableOnlyByTheAudienceAndOnlyAsItself() throws RefusedException {
    chain.getAuthority().restrictWatching(Set.of(Role.SCREEN));
    chain.publishRoster();
    Client viewer = startViewer(SCREEN_ID);
    Client outsider = startViewer(3);
    startCamera().session.publishPreview(createPreview(7));
    Preview sent = sentPreviews.get(0);

    deliverPreview(3, sent, 0);
    deliverPreview(SCREEN_ID, new Preview(8, 0, sent.payload()), 0);
    getVideo(SCREEN_ID)
        .onVideoFrame(
            CAMERA_ID,
            new VideoFrame(7, 0, VideoFrame.NO_REFERENCE, getTimeUs(SCREEN_ID), sent.payload()));
    deliverPreview(SCREEN_ID, sent, 0);

    assertThat(getText(sent)).doesNotContain(PICTURE);
    assertThat(outsider.events).isEmpty();
    assertThat(viewer.events).containsExactly("7: " + PICTURE);
    assertThat(chain.getClient(SCREEN_ID).getNode().getCounters())
        .containsEntry("media_dropped_not_authentic", 2L);
  }

  /** Starts to publish, and diverts the camera's later previews to {@link #sentPreviews}. */
  private Client startCamera() throws RefusedException {
    Client camera = new Client(CAMERA_ID);
    camera.session.startPublishing("vp8");
    getVideo(CAMERA_ID)
        .attach(
            (VideoApi)
                Proxy.newProxyInstance(
                    VideoApi.class.getClassLoader(),
                    new Class<?>[] {VideoApi.class},
                    (proxy, method, arguments) -> {
                      assertThat(method.getName()).isEqualTo("publishPreview");
                      return sentPreviews.add((Preview) arguments[0]);
                    }));
    return camera;
  }

  private Client startViewer(int deviceId) throws RefusedException {
    Client viewer = new Client(deviceId);
    viewer.session.watch(CAMERA_ID);
    return viewer;
  }

  private void deliverPreview(int deviceId, Preview preview, long ageUs) {
    getVideo(deviceId)
        .onPreview(
            CAMERA_ID,
            new Preview(preview.number(), getTimeUs(deviceId) - ageUs, preview.payload()));
    chain.runForMs(1000);
  }

  private Preview createPreview(long number) {
    return new Preview(number, getTimeUs(CAMERA_ID), PICTURE.getBytes(StandardCharsets.UTF_8));
  }

  private static String getText(Preview preview) {
    return new String(preview.payload(), StandardCharsets.UTF_8);
  }

  private long getTimeUs(int deviceId) {
    return chain.getClient(deviceId).getDevice().getTimeUs();
  }

  private PrivateVideo getVideo(int deviceId) {
    return (PrivateVideo) chain.getClient(deviceId).getNode().getVideo();
  }
}
