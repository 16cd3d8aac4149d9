package org.guardmesh.system.cost;

import java.security.Provider;
import java.security.SecureRandomSpi;
import java.security.Security;
import java.util.HexFormat;
import org.guardmesh.node.NodeMain;

/**
 * Runs a node with the entropy of a simulated boot, because the recorded neighbors address their
 * echoes to that boot's ID. The first argument is the entropy in hexadecimal, and the last one is
 * the configuration file.
 */
public final class SeededNodeMain {
  private static byte[] entropy = {};

  private SeededNodeMain() {}

  public static void main(String[] arguments) {
    entropy = HexFormat.of().parseHex(arguments[0]);
    Provider provider = new Provider("recorded", "1", "repeats the recorded entropy") {};
    provider.put("SecureRandom.Recorded", RecordedRandom.class.getName());
    Security.insertProviderAt(provider, 1);
    NodeMain.main(new String[] {arguments[arguments.length - 1]});
  }

  /** Fills each array with the start of the entropy. */
  public static final class RecordedRandom extends SecureRandomSpi {
    private static final long serialVersionUID = 1;

    /** The security provider instantiates this class by reflection. */
    public RecordedRandom() {}

    @Override
    protected void engineSetSeed(byte[] seed) {}

    @Override
    protected void engineNextBytes(byte[] bytes) {
      System.arraycopy(entropy, 0, bytes, 0, Math.min(bytes.length, entropy.length));
    }

    @Override
    protected byte[] engineGenerateSeed(int byteCount) {
      return new byte[byteCount];
    }
  }
}
