package org.guardmesh.core.crypto;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * The complete-subtree broadcast encryption scheme (Naor, Naor and Lotspiech, 2001).
 *
 * <p>Device IDs are the leaves of a binary tree whose root has index 1. A device holds the keys on
 * its path from the root. A venue key is wrapped once for each maximal subtree without a revoked
 * leaf, so one revocation costs 16 wrapped keys, whatever the number of devices.
 */
final class KeyTree {
  static final int KEY_BYTES = 32;
  static final int ROOT = 1;
  static final int HEIGHT = 16;
  static final int MAX_INDEX = (2 << HEIGHT) - 1;

  private KeyTree() {}

  /**
   * Returns the index of the ancestor of {@code deviceId} at {@code depth}; the root has depth 0.
   */
  static int getAncestor(int deviceId, int depth) {
    return ((1 << HEIGHT) | deviceId) >>> (HEIGHT - depth);
  }

  static int getDepth(int index) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(index);
  }

  /** Returns the roots of the maximal subtrees that contain none of {@code revokedIds}. */
  static List<Integer> computeCover(Collection<Integer> revokedIds) {
    Set<Integer> compromised = new TreeSet<>();
    for (int id : revokedIds) {
      for (int depth = 0; depth <= HEIGHT; depth++) {
        compromised.add(getAncestor(id, depth));
      }
    }
    if (compromised.isEmpty()) {
      return List.of(ROOT);
    }
    List<Integer> cover = new ArrayList<>();
    for (int index : compromised) {
      int sibling = index ^ 1;
      if (index != ROOT && !compromised.contains(sibling)) {
        cover.add(sibling);
      }
    }
    return cover;
  }

  /**
   * Wraps or unwraps {@code key}. The pad is unique to the subtree and epoch, and the authority's
   * signature on the update provides integrity.
   */
  static byte[] applyPad(byte[] subtreeKey, int epoch, byte[] key) {
    byte[] result = deriveKey(subtreeKey, "wrap", epoch);
    for (int index = 0; index < KEY_BYTES; index++) {
      result[index] ^= key[index];
    }
    return result;
  }

  /** Derives an independent key with HMAC-SHA256. */
  static byte[] deriveKey(byte[] secret, String label, int index) {
    byte[] input = (label + " " + index).getBytes(StandardCharsets.UTF_8);
    HMac mac = new HMac(new SHA256Digest());
    mac.init(new KeyParameter(secret));
    mac.update(input, 0, input.length);
    byte[] key = new byte[KEY_BYTES];
    mac.doFinal(key, 0);
    return key;
  }
}
