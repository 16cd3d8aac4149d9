package org.guardmesh.system.rtsp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.node.testing.Waits;

/**
 * A minimal RTSP client, for the requests and the stalls that a real one cannot be made to show.
 */
final class RtspClient implements AutoCloseable {
  /** The placeholder's pictures are smaller than this. */
  static final int MAX_PLACEHOLDER_BYTES = 2_500;

  /** A received picture. */
  record Picture(int byteCount, int timestamp, long arrivalNs) {}

  private final Socket socket = new Socket();
  private final DataInputStream input;
  private final String user;
  private final String password;
  private String nonce = "";
  private String session = "";

  RtspClient(int port, String user, String password) throws IOException {
    this.user = user;
    this.password = password;
    socket.setReceiveBufferSize(16 * 1024);
    socket.setSoTimeout((int) Waits.TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Sends a request, again with credentials after a first challenge, and returns its status. */
  String request(String method, String path, String... headers) throws Exception {
    String url = "rtsp://127.0.0.1" + path;
    StringBuilder text = new StringBuilder(method + " " + url + " RTSP/1.0\r\nCSeq: 1\r\n");
    if (!nonce.isEmpty()) {
      String response =
          computeHash(
              computeHash(user + ":guardmesh:" + password)
                  + ":"
                  + nonce
                  + ":"
                  + computeHash(method + ":" + url));
      text.append(
          "Authorization: Digest username=\"%s\", uri=\"%s\", response=\"%s\"\r\n"
              .formatted(user, url, response));
    }
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    String response = exchange(text + "Session: " + session + "\r\n\r\n");
    session = findGroup("Session: (\\w+)", response, session);
    if (nonce.isEmpty() && response.contains("nonce=")) {
      nonce = findGroup("nonce=\"(\\w+)", response, "");
      return request(method, path, headers);
    }
    return findGroup("RTSP/1.0 (.*)", response, response);
  }

  /** Sends {@code text}, and returns the head of the response. */
  String exchange(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
    StringBuilder head = new StringBuilder();
    while (!head.toString().endsWith("\r\n\r\n")) {
      head.append((char) input.readUnsignedByte());
    }
    input.skipNBytes(Long.parseLong(findGroup("Content-Length: (\\d+)", head.toString(), "0")));
    return head.toString();
  }

  /** Returns the status of PLAY. */
  String play(String path) throws Exception {
    assertThat(request("DESCRIBE", path)).isEqualTo("200 OK");
    assertThat(request("SETUP", path + "/video", "Transport: RTP/AVP/TCP;interleaved=0-1"))
        .isEqualTo("200 OK");
    return request("PLAY", path);
  }

  Picture readPicture() throws IOException {
    for (int byteCount = 0; ; ) {
      assertThat(input.readUnsignedByte()).isEqualTo('$');
      boolean isRtp = input.readUnsignedByte() == 0;
      byte[] packet = new byte[input.readUnsignedShort()];
      input.readFully(packet);
      byteCount += isRtp ? packet.length : 0;
      if (isRtp && packet[1] < 0) {
        return new Picture(byteCount, ByteBuffer.wrap(packet).getInt(4), System.nanoTime());
      }
    }
  }

  /** Skips the placeholder. A clip's keyframe must be larger than that. */
  Picture readVideo() throws Exception {
    long deadlineNs = System.nanoTime() + Waits.TIMEOUT.toNanos();
    Picture picture = readPicture();
    while (picture.byteCount() <= MAX_PLACEHOLDER_BYTES) {
      assertThat(deadlineNs - System.nanoTime()).as("video within the timeout").isPositive();
      picture = readPicture();
    }
    return picture;
  }

  /** Reads until the server closes the connection, which it must do within the timeout. */
  void waitUntilClosed() throws Exception {
    Waits.waitUntil("the server closes the connection", () -> input.read(new byte[1 << 20]) < 0);
  }

  private static String findGroup(String pattern, String text, String defaultValue) {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    return matcher.find() ? matcher.group(1) : defaultValue;
  }

  private static String computeHash(String text) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
