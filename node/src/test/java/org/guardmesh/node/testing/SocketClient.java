package org.guardmesh.node.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.api.MediaFrames;

/** A client of a node's WebSocket, which keeps what it receives. */
public final class SocketClient implements WebSocket.Listener, AutoCloseable {
  public static final ObjectMapper JSON = new ObjectMapper();

  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();

  private final List<JsonNode> messages = new CopyOnWriteArrayList<>();
  private final List<MediaFrames.Message> frames = new CopyOnWriteArrayList<>();
  private final StringBuilder partialText = new StringBuilder();
  private final ByteArrayOutputStream partialBinary = new ByteArrayOutputStream();
  private final WebSocket socket;
  private final AtomicLong nextCall = new AtomicLong(1_000);
  private final long clockOffsetUs;
  private volatile boolean isReading = true;

  public SocketClient(int port, String token) throws Exception {
    URI uri = URI.create("ws://127.0.0.1:" + port + "/api/v1/socket?token=" + token);
    socket = HTTP_CLIENT.newWebSocketBuilder().buildAsync(uri, this).join();
    long offsetUs = Long.MIN_VALUE;
    for (int sample = 0; sample < 5; sample++) {
      offsetUs =
          Math.max(
              offsetUs,
              call("get_clock").at("/result/time_us").asLong() - System.nanoTime() / 1_000);
    }
    clockOffsetUs = offsetUs;
  }

  /** Returns a lower bound on the device clock. */
  public long getDeviceTimeUs() {
    return System.nanoTime() / 1_000 + clockOffsetUs;
  }

  /** Sends {@code operation} with alternating field names and values, and returns the reply. */
  public JsonNode call(String operation, Object... namesAndValues) throws Exception {
    long call = nextCall.incrementAndGet();
    Map<String, Object> request = Json.createObject(namesAndValues);
    request.put("op", operation);
    request.put("call", call);
    sendText(JSON.writeValueAsString(request));
    return takeMessage(message -> message.path("call").asLong() == call);
  }

  public synchronized void sendText(String text) {
    socket.sendText(text, true).join();
  }

  public synchronized void sendBinary(byte[] bytes) {
    socket.sendBinary(ByteBuffer.wrap(bytes), true).join();
  }

  public JsonNode takeEvent(String name) throws Exception {
    return takeMessage(message -> message.path("event").asText().equals(name));
  }

  /** Waits for the first text message that matches, and removes it. */
  public JsonNode takeMessage(Predicate<JsonNode> filter) throws Exception {
    synchronized (messages) {
      long deadlineNs = System.nanoTime() + Waits.TIMEOUT.toNanos();
      while (messages.stream().noneMatch(filter)) {
        assertThat(deadlineNs - System.nanoTime())
            .as("a matching message among %s", messages)
            .isPositive();
        messages.wait(100);
      }
      JsonNode message = messages.stream().filter(filter).findFirst().orElseThrow();
      messages.remove(message);
      return message;
    }
  }

  public boolean hasEvent(String name) {
    return messages.stream().anyMatch(message -> message.path("event").asText().equals(name));
  }

  /** Removes the events called {@code name}, and returns whether there were any. */
  public boolean removeEvents(String name) {
    return messages.removeIf(message -> message.path("event").asText().equals(name));
  }

  public List<VideoFrame> getVideoFrames() {
    return frames.stream()
        .filter(MediaFrames.Video.class::isInstance)
        .map(frame -> ((MediaFrames.Video) frame).frame())
        .toList();
  }

  public List<VoiceFrame> getVoiceFrames() {
    return frames.stream()
        .filter(MediaFrames.Voice.class::isInstance)
        .map(frame -> ((MediaFrames.Voice) frame).frame())
        .toList();
  }

  /** Stops or resumes reading the socket, as a stalled client does. */
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    requestNext(socket);
  }

  private void requestNext(WebSocket webSocket) {
    if (isReading) {
      webSocket.request(1);
    }
  }

  @Override
  public CompletionStage<?> onText(WebSocket webSocket, CharSequence data, boolean isLast) {
    partialText.append(data);
    if (isLast) {
      synchronized (messages) {
        try {
          messages.add(JSON.readTree(partialText.toString()));
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
        messages.notifyAll();
      }
      partialText.setLength(0);
    }
    requestNext(webSocket);
    return null;
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket webSocket, ByteBuffer data, boolean isLast) {
    byte[] bytes = new byte[data.remaining()];
    data.get(bytes);
    partialBinary.writeBytes(bytes);
    if (isLast) {
      frames.add(MediaFrames.decode(ByteBuffer.wrap(partialBinary.toByteArray())));
      partialBinary.reset();
    }
    requestNext(webSocket);
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}
