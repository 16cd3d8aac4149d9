package org.guardmesh.gateway.connector;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import org.guardmesh.node.input.Fields;

/** Reads the network addresses of a configuration block. */
public final class Addresses {
  private Addresses() {}

  /** Reads {@code HOST:PORT}, or a port on loopback, without resolving the host. */
  public static InetSocketAddress readHostAndPort(Fields block, String key) {
    String text = block.getString(key).strip();
    String expected = "HOST:PORT, or a port on loopback";
    try {
      URI uri = new URI("//" + (text.matches("\\d+") ? "127.0.0.1:" + text : text));
      if (uri.getHost() == null
          || uri.getPort() < 1
          || uri.getPort() > 0xffff
          || !uri.toString().equals("//" + uri.getHost() + ":" + uri.getPort())) {
        throw block.createValueError(key, expected);
      }
      return InetSocketAddress.createUnresolved(
          uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
    } catch (URISyntaxException exception) {
      throw block.createValueError(key, expected);
    }
  }

  /** Reads {@code IP:PORT}, or a port on loopback. */
  public static InetSocketAddress readListenAddress(Fields block, String key) {
    InetSocketAddress address = readHostAndPort(block, key);
    InetAddress host = NetUtil.createInetAddressFromIpAddressString(address.getHostString());
    if (host == null) {
      throw block.createValueError(key, "an IP address and a port, such as 0.0.0.0:8554");
    }
    return new InetSocketAddress(host, address.getPort());
  }
}
