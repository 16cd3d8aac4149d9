package org.guardmesh.lab.baseline;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.node.input.InputException;

/** Looks up the protocols that the simulator can run. */
public final class Protocols {
  private static final String GUARDMESH = "guardmesh";

  /** guardmesh with OLSR's multipoint relays forwarding its floods. */
  private static final String GUARDMESH_MPR = "guardmesh-mpr";

  private Protocols() {}

  public static List<String> listNames() {
    return Stream.concat(Stream.of(GUARDMESH), Baselines.listNames().stream()).toList();
  }

  /** Returns guardmesh, or a baseline with optional settings, such as {@code olsr:hello_ms=250}. */
  public static Protocol.Factory getFactory(String specification) {
    Protocol.Factory factory =
        switch (specification) {
          case GUARDMESH -> MeshNode::new;
          case GUARDMESH_MPR ->
              (config, credentials, host, storage, listener, entropy) -> {
                MeshNode node = new MeshNode(config, credentials, host, storage, listener, entropy);
                node.getRouting().getFlooder().enableMprs();
                return node;
              };
          default -> Baselines.findFactory(specification);
        };
    if (factory == null) {
      throw new InputException(
          "unknown protocol '" + specification + "': use one of " + listNames());
    }
    return factory;
  }
}
