package org.guardmesh.core.crypto;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Role;
import org.jspecify.annotations.Nullable;

/** The venue keys, roster and policy that are in force on this node. */
public final class Keyring {
  /**
   * The epoch of the recovery key, which every device ever enrolled holds, revoked ones included.
   * It carries only the authority's signed updates to a device that missed a key change.
   */
  public static final int RECOVERY_EPOCH = 255;

  private final Credentials credentials;
  private final Directory directory;
  private final Map<Integer, byte[]> sharedSecretsByPeer = new HashMap<>();
  private Roster roster;
  private int minimumEpoch;
  private byte @Nullable [] recoveryKey;
  private EpochKey sendKey;
  private List<EpochKey> acceptedKeys;
  private Runnable changeListener = () -> {};
  private Runnable signatureListener = () -> {};

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record EpochKey(int epoch, byte[] key) {
    int getWireEpoch() {
      return epoch % RECOVERY_EPOCH;
    }
  }

  /** Creates the keyring of a device that the roster in its credentials does not revoke. */
  public Keyring(Credentials credentials) {
    this.credentials = credentials;
    this.roster = credentials.getRoster();
    this.directory = new Directory(roster);
    byte[] key = credentials.unwrapVenueKey(roster, roster.getEpoch());
    if (key == null) {
      throw new IllegalArgumentException("device " + credentials.getDeviceId() + " is revoked");
    }
    this.sendKey = new EpochKey(roster.getEpoch(), key);
    this.acceptedKeys = List.of(sendKey);
  }

  public Roster getRoster() {
    return roster;
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the epoch, 0 to 254, of the venue key that outgoing datagrams use. */
  public int getSendEpoch() {
    return sendKey.getWireEpoch();
  }

  /** Returns the 32-byte venue key of {@code epoch}, or null if it is not accepted. */
  public byte @Nullable [] getVenueKey(int epoch) {
    if (epoch == sendKey.getWireEpoch()) {
      return sendKey.key();
    }
    for (EpochKey accepted : acceptedKeys) {
      if (epoch == accepted.getWireEpoch()) {
        return accepted.key();
      }
    }
    return null;
  }

  /** Returns the 32-byte key of {@link #RECOVERY_EPOCH}. */
  public byte[] getRecoveryKey() {
    if (recoveryKey == null) {
      recoveryKey = credentials.deriveRecoveryKey();
    }
    return recoveryKey;
  }

  /** Returns whether venue policy lets {@code deviceId} watch video. */
  public boolean mayWatch(int deviceId) {
    return directory.mayWatch(deviceId);
  }

  /** Returns whether venue policy lets {@code deviceId} send a voice stream with {@code label}. */
  public boolean mayTalk(int deviceId, String label) {
    return directory.mayTalk(deviceId, directory.toTalkgroup(label));
  }

  /** Returns whether {@code deviceId} is enrolled as a screen or an observer, and not revoked. */
  public boolean isCommand(int deviceId) {
    Member member = roster.findMember(deviceId);
    return member != null && member.role() == Role.SCREEN && !roster.isRevoked(deviceId);
  }

  /** Returns whether {@code deviceId} {@link #isCommand is command}, and no observer. */
  public boolean hasAuthority(int deviceId) {
    return isCommand(deviceId) && !directory.isObserver(deviceId);
  }

  /** Signs {@code payload} as this device. {@code purpose} names the kind of message. */
  public Signed sign(String purpose, byte[] payload) {
    signatureListener.run();
    return credentials.getSigningKey().sign(purpose, credentials.getDeviceId(), payload);
  }

  /**
   * Returns whether the claimed signer signed {@code signed} for {@code purpose}. A revoked signer
   * passes, because the alerts that it saved earlier must still be delivered.
   */
  public boolean verify(String purpose, Signed signed) {
    signatureListener.run();
    return roster.verify(purpose, signed);
  }

  /** Returns whether a device that {@link #hasAuthority} signed {@code signed}. */
  public boolean verifyCommand(String purpose, Signed signed) {
    return hasAuthority(signed.getSigner()) && verify(purpose, signed);
  }

  /**
   * Returns a 32-byte key that only this device and {@code peerId} can derive, or null if the peer
   * is not enrolled. Each {@code purpose} gives an independent key.
   */
  public byte @Nullable [] derivePairKey(int peerId, String purpose) {
    byte[] publicKey = roster.findPublicKey(peerId);
    if (publicKey == null) {
      return null;
    }
    byte[] sharedSecret =
        sharedSecretsByPeer.computeIfAbsent(
            peerId, unused -> credentials.getSigningKey().computeSharedSecret(publicKey));
    return KeyTree.deriveKey(sharedSecret, purpose, 0);
  }

  /**
   * Returns a 32-byte key that only this device can derive, and that {@code purpose} determines.
   */
  public byte[] deriveLocalKey(String purpose) {
    return credentials.deriveLocalKey(purpose);
  }

  /**
   * Stops using the venue keys before {@code epoch}, which is known to be in force. Until this node
   * has that epoch, only the recovery key connects it to other devices.
   */
  public void requireEpoch(int epoch) {
    minimumEpoch = Math.max(minimumEpoch, epoch);
    sendKey = createEpochKey(sendKey.epoch(), sendKey.key());
    retireOldKeys();
  }

  /** Returns the latest epoch that is known to be in force. */
  public int getKnownEpoch() {
    return Math.max(minimumEpoch, roster.getEpoch());
  }

  /** Returns whether this device lacks the key of {@link #getKnownEpoch}, and is not revoked. */
  public boolean isAwaitingKey() {
    return sendKey.epoch() < getKnownEpoch() && !roster.isRevoked(credentials.getDeviceId());
  }

  /** Sets the listener that runs for each signature that this keyring makes or verifies. */
  public void setSignatureListener(Runnable listener) {
    signatureListener = listener;
  }

  /** Sets the listener that runs after each change of the roster, send key or accepted keys. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /**
   * Adopts {@code next}, and returns whether it brings a new venue key. All later datagrams are
   * sealed with that key, and the previous keys stay accepted until {@link #retireOldKeys}.
   */
  public boolean setRoster(Roster next) {
    boolean isNewEpoch = next.getEpoch() > sendKey.epoch();
    byte[] key = isNewEpoch ? credentials.unwrapVenueKey(next, next.getEpoch()) : null;
    roster = next;
    directory.setRoster(next);
    if (key != null) {
      sendKey = createEpochKey(next.getEpoch(), key);
      acceptedKeys = new ArrayList<>(acceptedKeys);
      acceptedKeys.add(sendKey);
    }
    changeListener.run();
    directory.notifyListeners();
    return key != null;
  }

  /** Accepts only the send key from now on. */
  public void retireOldKeys() {
    acceptedKeys = List.of(sendKey);
    changeListener.run();
  }

  /**
   * Substitutes a local key for a distrusted one. No device can then read or forge this node's
   * datagrams, and their epoch still prompts each neighbor to offer its updates.
   */
  private EpochKey createEpochKey(int epoch, byte[] key) {
    return new EpochKey(epoch, epoch < minimumEpoch ? deriveLocalKey("distrusted epoch") : key);
  }
}
