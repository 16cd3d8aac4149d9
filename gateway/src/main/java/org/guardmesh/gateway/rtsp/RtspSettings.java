package org.guardmesh.gateway.rtsp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.guardmesh.gateway.connector.Addresses;
import org.guardmesh.node.input.YamlMapping;

/** The {@code rtsp} block; see docs/operating/rtsp.md. */
public record RtspSettings(
    InetSocketAddress address,
    Map<String, User> usersByName,
    int emergencyPathCount,
    int maxTranscoderCount) {
  private static final int MIN_PASSWORD_LENGTH = 8;

  /** What a user may play. */
  enum Access {
    ALL,
    /** Only the devices that have an open alert in a shared incident. */
    SHARED
  }

  /** An account of a video system. */
  record User(String name, String password, Access access) {
    @Override
    public String toString() {
      return name;
    }
  }

  public static RtspSettings read(YamlMapping block) {
    Map<String, User> users = new HashMap<>();
    block.getMappings("users", item -> addUser(item, users));
    if (users.isEmpty()) {
      throw block.createError("users", "expected at least one user, with name and password");
    }
    InetSocketAddress address =
        block.has("listen")
            ? Addresses.readListenAddress(block, "listen")
            : new InetSocketAddress(InetAddress.getLoopbackAddress(), 8554);
    return new RtspSettings(
        address,
        users,
        block.getInt("emergency_paths", 1, FeedHub.MAX_FEED_COUNT, 4),
        block.getInt("max_transcoders", 0, FeedHub.MAX_FEED_COUNT, 8));
  }

  private static User addUser(YamlMapping item, Map<String, User> users) {
    User user =
        new User(
            item.getString("name"),
            item.getString("password"),
            item.has("access") ? item.getEnum("access", Access.class) : Access.ALL);
    if (!user.name().matches("[A-Za-z0-9._-]{1,64}")) {
      throw item.createError("name", "expected 1 to 64 letters, digits, '.', '_' or '-'");
    }
    if (user.password().length() < MIN_PASSWORD_LENGTH) {
      throw item.createError(
          "password", "expected at least " + MIN_PASSWORD_LENGTH + " characters");
    }
    if (users.put(user.name(), user) != null) {
      throw item.createError("name", "another user has the name " + user.name());
    }
    return user;
  }
}
