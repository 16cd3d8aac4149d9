package org.guardmesh.gateway.connector;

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
    try {
      Member member = CredentialsFile.read(node.credentialsFile()).getMember();
      return member.role() == Role.SCREEN
          ? new Finding(Verdict.OK, name, "device " + member.id() + " is a screen")
          : new Finding(Verdict.FAIL, name, "device " + member.id() + " must be a screen");
    } catch (InputException exception) {
      return new Finding(Verdict.FAIL, name, String.valueOf(exception.getMessage()));
    }
  }
}
