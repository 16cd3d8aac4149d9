package org.guardmesh.node.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;

/** HTTP's {@code gzip} content coding. */
final class GzipEncoding {
  private GzipEncoding() {}

  static boolean isAccepted(HttpHeaders requestHeaders) {
    return requestHeaders.containsValue(HttpHeaderNames.ACCEPT_ENCODING, "gzip", true);
  }

  static byte[] compress(byte[] body) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(body);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return compressed.toByteArray();
  }
}
