package org.guardmesh.core.routing;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.guardmesh.core.link.LinkLayer;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.NodeContext;

/** Backbone election, flooding, link state and unicast of one node. */
public final class RoutingService {
  private final NeighborStatuses statuses;
  private final LinkStateDatabase database;
  private final Backbone backbone;
  private final Flooder flooder;
  private final RouteFinder routes;
  private final AreaService areas;
  private final Router router;
  private final PingService ping;

  public RoutingService(NodeContext context, LinkLayer link, PingApi.Listener listener) {
    statuses = new NeighborStatuses(link);
    database = new LinkStateDatabase(context);
    backbone = new Backbone(context, link, statuses, database);
    flooder = new Flooder(context, link, backbone);

    AreaTable areaTable = new AreaTable(context);
    routes = new RouteFinder(context, link, statuses, database, areaTable);
    areas =
        new AreaService(
            context,
            link,
            flooder,
            backbone,
            areaTable,
            new AreaOriginator(context, link, backbone, database, areaTable, routes));
    new LinkStateService(context, link, statuses, backbone, database, areas).start();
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

  /**
   * Returns the hops from {@code originId} to each device that the link state joins to it, over the
   * links between two device IDs that {@code isLinkCounted} accepts. The link state has only the
   * backbone's links, so a count can exceed the shortest radio path, and only those in scope.
   */
  public Map<Integer, Integer> countHops(
      int originId, BiPredicate<Integer, Integer> isLinkCounted) {
    return HopCounter.countHops(database, originId, isLinkCounted);
  }

  /** Computes the route to every known device, in ascending order of destination. */
  public List<Route> listRoutes() {
    return routes.listRoutes();
  }

  /** Returns whether the network is larger than one venue, so that distant routes use areas. */
  public boolean hasAreas() {
    return areas.isActive();
  }

  /** Returns whether this node is in the backbone. */
  public boolean isBackbone() {
    return backbone.isBackbone();
  }

  /** Returns whether {@code neighbor} last announced that it is in the backbone. */
  public boolean isBackbone(Neighbor neighbor) {
    return statuses.isBackbone(neighbor);
  }

  /** Returns the member that advertises this node, or 0 if it is a member itself or hears none. */
  public int getAdvertiserId() {
    return backbone.getAdvertiserId();
  }
}
