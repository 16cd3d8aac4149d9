package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.guardmesh.core.crypto.VenueChange.WrappedKey;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A device's enrollment: its private keys, and the roster as it was when they were issued. */
public final class Credentials {
  private static final String MAGIC = "guardmesh credentials 1";

  private final int deviceId;
  private final byte[] signingSecret;
  private final IntFunction<byte[]> treeKeyByDepth;
  private final Roster roster;
  private @Nullable SigningKey signingKey;

  /** Tree keys are computed on demand, because a simulator creates 10,000 credentials at once. */
  Credentials(
      int deviceId, byte[] signingSecret, IntFunction<byte[]> treeKeyByDepth, Roster roster) {
    this.deviceId = deviceId;
    this.signingSecret = signingSecret;
    this.treeKeyByDepth = treeKeyByDepth;
    this.roster = roster;
  }

  public int getDeviceId() {
    return deviceId;
  }

  /** Returns this device's roster entry. */
  public Member getMember() {
    return Objects.requireNonNull(roster.findMember(deviceId));
  }

  /** Returns the roster at enrollment; {@link Keyring#getRoster} has the current one. */
  public Roster getRoster() {
    return roster;
  }

  /** Returns the contents of a credentials file, which are secret. */
  public byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeU16(deviceId);
    writer.writeBytes(signingSecret);
    for (int depth = 0; depth <= KeyTree.HEIGHT; depth++) {
      writer.writeBytes(treeKeyByDepth.apply(depth));
    }
    roster.encode(writer);
    return KeyFile.wrap(MAGIC, writer.toByteArray());
  }

  /**
   * Parses a credentials file and verifies its roster.
   *
   * @throws MalformedException if the bytes are not intact credentials
   */
  public static Credentials decode(byte[] bytes) {
    WireReader reader = KeyFile.unwrap(MAGIC, bytes);
    int deviceId = reader.readU16();
    byte[] signingSecret = reader.readBytes(SigningKey.KEY_BYTES);
    List<byte[]> treeKeys = new ArrayList<>();
    for (int depth = 0; depth <= KeyTree.HEIGHT; depth++) {
      treeKeys.add(reader.readBytes(KeyTree.KEY_BYTES));
    }
    Credentials credentials =
        new Credentials(deviceId, signingSecret, treeKeys::get, Roster.decode(reader));
    byte[] publicKey = credentials.getSigningKey().getPublicKey();
    if (!Arrays.equals(publicKey, credentials.roster.findPublicKey(deviceId))) {
      throw new MalformedException("the roster does not list the key of device " + deviceId);
    }
    return credentials;
  }

  SigningKey getSigningKey() {
    if (signingKey == null) {
      signingKey = new SigningKey(signingSecret);
    }
    return signingKey;
  }

  /** Returns the key that every device ever enrolled can derive. */
  byte[] deriveRecoveryKey() {
    return KeyTree.deriveKey(treeKeyByDepth.apply(0), "recovery", 0);
  }

  /** Returns the venue key of {@code epoch}, or null if it excludes this device. */
  byte @Nullable [] unwrapVenueKey(Roster currentRoster, int epoch) {
    WrappedKey key = currentRoster.findWrappedKey(epoch, deviceId);
    if (key == null) {
      return null;
    }
    byte[] subtreeKey = treeKeyByDepth.apply(KeyTree.getDepth(key.treeIndex()));
    return KeyTree.applyPad(subtreeKey, epoch, key.wrappedKey());
  }

  byte[] deriveLocalKey(String purpose) {
    return KeyTree.deriveKey(signingSecret, purpose, 0);
  }
}
