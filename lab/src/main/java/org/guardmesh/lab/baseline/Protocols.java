package org.guardmesh.lab.baseline;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.node.input.InputException;

/** Looks up the protocols that the simulator can run. */
public final class Protocols {
  private static final String GUARDMESH = "guardmesh";

  private Protocols() {}

  public static List<String> listNames() {
    return Stream.concat(Stream.of(GUARDMESH), Baselines.listNames().stream()).toList();
  }

  /** Returns guardmesh, or a baseline with optional settings, such as {@code olsr:hello_ms=250}. */
  public static Protocol.Factory getFactory(String specification) {
    Protocol.Factory factory =
        specification.equals(GUARDMESH) ? MeshNode::new : Baselines.findFactory(specification);
    if (factory == null) {
      throw new InputException(
          "unknown protocol '" + specification + "': use one of " + listNames());
    }
    return factory;
  }
}
