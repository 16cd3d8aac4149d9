package org.guardmesh.core.routing;

import java.util.List;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;

/** Relay selection, flooding, link state and unicast of one node. */
public final class RoutingService {
  private final NeighborStatuses statuses;
  private final RelaySet relaySet;
  private final Flooder flooder;
  private final RouteFinder routes;
  private final Router router;
  private final PingService ping;

  public RoutingService(NodeContext context, LinkLayer link, PingApi.Listener listener) {
    statuses = new NeighborStatuses(link);
    relaySet = new RelaySet(context, link, statuses);
    flooder = new Flooder(context, link, relaySet);
    LinkStateDatabase database = new LinkStateDatabase(context);
    new LinkStateService(context, link, statuses, relaySet, database).start();
    routes = new RouteFinder(context, link, statuses, database);
    router = new Router(context, link, flooder, routes);
    ping = new PingService(context, router, listener);
  }

  public Flooder getFlooder() {
    return flooder;
  }

  public Router getRouter() {
    return router;
  }

  public PingApi getPing() {
    return ping;
  }

  /** Computes the route to every known device, in ascending order of destination. */
  public List<Route> listRoutes() {
    return routes.listRoutes();
  }

  /** Returns whether this node is in the relay set. */
  public boolean isRelay() {
    return relaySet.isRelay();
  }

  /** Returns whether {@code neighbor} last announced that it is in the relay set. */
  public boolean isRelay(Neighbor neighbor) {
    return statuses.isRelay(neighbor);
  }

  /** Returns the relay that advertises this node, or 0 if it is a relay itself or hears none. */
  public int getSelectedRelay() {
    return relaySet.getSelectedRelay();
  }
}
