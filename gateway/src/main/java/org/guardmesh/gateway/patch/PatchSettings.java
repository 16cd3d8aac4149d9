package org.guardmesh.gateway.patch;

import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.gateway.connector.Addresses;
import org.guardmesh.node.input.YamlMapping;
import org.jspecify.annotations.Nullable;

/**
 * One patch's configuration; docs/operating/radio-patch.md has each key.
 *
 * @param srtpKey the master key and salt, or null for plain RTP
 */
record PatchSettings(
    String name,
    String talkgroup,
    InetSocketAddress listenAddress,
    InetSocketAddress peerAddress,
    RadioCodec codec,
    int payloadType,
    byte @Nullable [] srtpKey,
    double thresholdDbfs,
    long hangUs,
    long echoGuardUs) {
  private static final int MAX_PATCH_COUNT = 64;
  private static final int MAX_NAME_LENGTH = 64;

  /** Reads the {@code radio} block. */
  static List<PatchSettings> readAll(YamlMapping block) {
    Set<String> usedValues = new HashSet<>();
    List<PatchSettings> patches = block.getMappings("patches", patch -> read(patch, usedValues));
    if (patches.isEmpty() || patches.size() > MAX_PATCH_COUNT) {
      throw block.createError(
          "patches", "expected 1 to " + MAX_PATCH_COUNT + " patches, found " + patches.size());
    }
    for (PatchSettings patch : patches) {
      if (patches.stream().anyMatch(other -> other.listenAddress.equals(patch.peerAddress))) {
        throw block.createError(
            "patches", "the peer of " + patch.name + " is the listen address of a patch");
      }
    }
    return patches;
  }

  private static PatchSettings read(YamlMapping patch, Set<String> usedValues) {
    RadioCodec codec = patch.getEnum("codec", RadioCodec.class);
    PatchSettings settings =
        new PatchSettings(
            readName(patch, "name"),
            readName(patch, "talkgroup"),
            readAddress(patch, "listen"),
            readAddress(patch, "peer"),
            codec,
            patch.getInt("payload_type", 0, 127, codec.getDefaultPayloadType()),
            patch.has("srtp_key") ? readKey(patch) : null,
            patch.getDouble("threshold_dbfs", -90, 0, -45),
            patch.getInt("hang_ms", 100, 10_000, 1_000) * 1_000L,
            patch.getInt("echo_guard_ms", 0, 10_000, 500) * 1_000L);
    if (settings.peerAddress.getAddress().isAnyLocalAddress()) {
      throw patch.createValueError("peer", "the radio gateway's own address");
    }
    boolean isLoopback = settings.listenAddress.getAddress().isLoopbackAddress();
    if (isLoopback && !settings.peerAddress.getAddress().isLoopbackAddress()) {
      throw patch.createError("listen", "is on loopback, from which peer cannot be reached");
    }
    if (!isLoopback && settings.srtpKey == null) {
      throw patch.createError("listen", "is beyond loopback, so srtp_key is required");
    }
    checkUnique(patch, "name", settings.name, usedValues);
    checkUnique(patch, "talkgroup", Talkgroups.normalizeName(settings.talkgroup), usedValues);
    checkUnique(patch, "listen", settings.listenAddress, usedValues);
    checkUnique(patch, "peer", settings.peerAddress, usedValues);
    return settings;
  }

  private static void checkUnique(
      YamlMapping patch, String key, Object value, Set<String> usedValues) {
    if (!usedValues.add(key + "=" + value)) {
      throw patch.createError(key, "an earlier patch has the same value");
    }
  }

  private static String readName(YamlMapping patch, String key) {
    String name = patch.getString(key).strip();
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw patch.createValueError(key, "1 to " + MAX_NAME_LENGTH + " characters");
    }
    return name;
  }

  private static InetSocketAddress readAddress(YamlMapping patch, String key) {
    InetSocketAddress address = Addresses.readListenAddress(patch, key);
    if (address.getAddress().isMulticastAddress()) {
      throw patch.createValueError(key, "a unicast address");
    }
    return address;
  }

  /** The error does not quote the value, which is a secret. */
  private static byte[] readKey(YamlMapping patch) {
    String text = patch.getString("srtp_key").strip();
    if (!text.matches("[A-Za-z0-9+/]{40}")) {
      throw patch.createError(
          "srtp_key",
          "expected 30 bytes as 40 characters of base64, as from 'openssl rand -base64 30'");
    }
    return Base64.getDecoder().decode(text);
  }
}
