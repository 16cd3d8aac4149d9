package org.guardmesh.gateway.connector;

import java.util.Locale;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.doctor.Doctor.Finding;
import org.guardmesh.node.doctor.Doctor.Verdict;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.input.InputException;

/** The checks of a gateway's node that several connectors share. */
public final class NodeChecks {
  private NodeChecks() {}

  /** Checks that the node of the connector {@code name} is a screen. */
  public static Finding examineScreen(String name, NodeSettings node) {
    return examineRole(name, node, Role.SCREEN);
  }

  /** Checks that the node of the connector {@code name} is a screen or an observer. */
  public static Finding examineViewer(String name, NodeSettings node) {
    return examineRole(name, node, Role.SCREEN, true);
  }

  public static Finding examineRole(String name, NodeSettings node, Role expected) {
    return examineRole(name, node, expected, false);
  }

  private static Finding examineRole(
      String name, NodeSettings node, Role expected, boolean allowsObserver) {
    String role = expected.name().toLowerCase(Locale.ROOT);
    try {
      Member member = CredentialsFile.read(node.credentialsFile()).getMember();
      return member.role() == expected && (allowsObserver || !member.isObserver())
          ? new Finding(Verdict.OK, name, "device " + member.id() + " is a " + role)
          : new Finding(Verdict.FAIL, name, "device " + member.id() + " must be a " + role);
    } catch (InputException exception) {
      return new Finding(Verdict.FAIL, name, String.valueOf(exception.getMessage()));
    }
  }
}
