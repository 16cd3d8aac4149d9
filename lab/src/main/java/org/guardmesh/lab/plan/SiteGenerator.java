package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.Station;
import org.guardmesh.emulator.Wall;

/**
 * Proposes sites when the user lists none: every post and, around the gaps, a grid and both sides
 * of each wall. The wall sites reach into tunnels that are narrower than the grid.
 */
final class SiteGenerator {
  /** A cell's side is the range of a site's links. */
  private static final int SITES_PER_SIDE = 4;

  private static final int MAX_CELLS_FROM_GAP = 16;

  /** Counts a cell once for each level. */
  private static final int MAX_CELL_COUNT = 4_000;

  private static final double WALL_OFFSET_M = 0.5;

  /** The posts of one level, and the bounding box of those and its own walls. */
  private record Level(int number, List<Station> posts, Bounds bounds) {}

  private record Bounds(DoubleSummaryStatistics xs, DoubleSummaryStatistics ys) {
    Bounds() {
      this(new DoubleSummaryStatistics(), new DoubleSummaryStatistics());
    }

    void addPoint(Point point) {
      xs.accept(point.xM());
      ys.accept(point.yM());
    }

    boolean contains(Point point, double marginM) {
      return point.xM() >= xs.getMin() - marginM
          && point.xM() <= xs.getMax() + marginM
          && point.yM() >= ys.getMin() - marginM
          && point.yM() <= ys.getMax() + marginM;
    }
  }

  private final LinkBudget budget;
  private final double sideM;
  private final double spacingM;
  private final Bounds venueBounds = new Bounds();
  private final Set<Site> sites = new LinkedHashSet<>();

  private SiteGenerator(LinkBudget budget, double siteLinkDbm) {
    this.budget = budget;
    sideM = Math.max(1, budget.radio().computeMeanRangeM(siteLinkDbm));
    spacingM = sideM / SITES_PER_SIDE;
  }

  static List<Site> generateSites(MeshGraph graph, LinkBudget budget, double siteLinkDbm) {
    SiteGenerator generator = new SiteGenerator(budget, siteLinkDbm);
    generator.addSites(graph);
    return List.copyOf(generator.sites);
  }

  private void addSites(MeshGraph graph) {
    List<Station> posts = IntStream.range(0, graph.getSize()).mapToObj(graph::getStation).toList();
    posts.forEach(
        post -> sites.add(new Site(post.post(), post.elevation(), true, Site.Access.KNOWN)));
    List<Level> levels = new ArrayList<>();
    posts.stream()
        .collect(
            Collectors.groupingBy(
                post -> post.elevation().level(), TreeMap::new, Collectors.toList()))
        .forEach((number, levelPosts) -> levels.add(createLevel(number, levelPosts)));
    Coverage coverage = new Coverage(graph);
    IntStream gapRadios =
        IntStream.concat(
            coverage.getIslands().stream().flatMapToInt(Coverage.Gap::streamMembers),
            coverage.getCuts().stream().mapToInt(Coverage.Gap::getCutVertex));
    List<GridCell> ring =
        gapRadios
            .mapToObj(radio -> GridCell.of(posts.get(radio).post(), sideM))
            .distinct()
            .toList();
    Set<GridCell> visited = new HashSet<>(ring);
    int cellCount = 0;
    for (int distance = 0;
        distance <= MAX_CELLS_FROM_GAP && cellCount < MAX_CELL_COUNT;
        distance++) {
      for (GridCell cell : ring) {
        Point center = new Point((cell.column() + 0.5) * sideM, (cell.row() + 0.5) * sideM);
        for (Level level : levels) {
          if (venueBounds.contains(center, sideM) && cellCount++ < MAX_CELL_COUNT) {
            addCell(level, cell, center);
          }
        }
      }
      ring =
          ring.stream()
              .flatMap(cell -> cell.listNeighborhood().stream())
              .filter(visited::add)
              .toList();
    }
  }

  private Level createLevel(int number, List<Station> posts) {
    List<Point> points = new ArrayList<>(posts.stream().map(Station::post).toList());
    for (Wall wall : budget.walls()) {
      if (Objects.requireNonNullElse(wall.level(), 0) == number) {
        points.add(new Point(wall.x1M(), wall.y1M()));
        points.add(new Point(wall.x2M(), wall.y2M()));
      }
    }
    Bounds bounds = new Bounds();
    points.forEach(bounds::addPoint);
    points.forEach(venueBounds::addPoint);
    return new Level(number, posts, bounds);
  }

  private void addCell(Level level, GridCell cell, Point center) {
    List<Point> points = new ArrayList<>();
    for (int row = 0; row < SITES_PER_SIDE; row++) {
      for (int column = 0; column < SITES_PER_SIDE; column++) {
        points.add(
            new Point(
                cell.column() * sideM + (column + 0.5) * spacingM,
                cell.row() * sideM + (row + 0.5) * spacingM));
      }
    }
    for (Wall wall : budget.withWallsNear(center, sideM).walls()) {
      if (Objects.requireNonNullElse(wall.level(), level.number()) == level.number()) {
        addWallPoints(wall, center, points);
      }
    }
    ToDoubleFunction<Station> getDistanceM =
        post -> Math.sqrt(LinkFinder.getSquaredDistance(post.post(), center));
    Station nearestPost = Collections.min(level.posts(), Comparator.comparingDouble(getDistanceM));
    double sightRangeM = getDistanceM.applyAsDouble(nearestPost) + 2 * sideM;
    List<Station> nearPosts =
        level.posts().stream()
            .filter(post -> getDistanceM.applyAsDouble(post) <= sightRangeM)
            .toList();
    LinkBudget localBudget = budget.withWallsNear(center, sightRangeM);
    for (Point point : points) {
      if (GridCell.of(point, sideM).equals(cell) && venueBounds.contains(point, spacingM / 2)) {
        Point rounded =
            new Point(Math.round(point.xM() * 10) / 10.0, Math.round(point.yM() * 10) / 10.0);
        Station radio = new Station(Station.Kind.REPEATER, rounded, nearestPost.elevation(), true);
        boolean isVisible =
            level.bounds().contains(point, spacingM / 2)
                && nearPosts.stream().anyMatch(post -> localBudget.countWalls(radio, post) == 0);
        sites.add(
            new Site(
                rounded,
                radio.elevation(),
                true,
                isVisible ? Site.Access.VISIBLE : Site.Access.HIDDEN));
      }
    }
  }

  /** Adds the points beside the part of {@code wall} that passes {@code center}. */
  private void addWallPoints(Wall wall, Point center, List<Point> points) {
    double lengthM = Math.hypot(wall.x2M() - wall.x1M(), wall.y2M() - wall.y1M());
    if (lengthM == 0) {
      return;
    }
    double cosine = (wall.x2M() - wall.x1M()) / lengthM;
    double sine = (wall.y2M() - wall.y1M()) / lengthM;
    long centerStep =
        Math.round(
            ((center.xM() - wall.x1M()) * cosine + (center.yM() - wall.y1M()) * sine) / spacingM);
    for (long step = Math.max(0, centerStep - SITES_PER_SIDE);
        step <= centerStep + SITES_PER_SIDE;
        step++) {
      double alongM = (step + 0.5) * spacingM;
      for (int side = -1; side <= 1 && alongM <= lengthM; side += 2) {
        double offsetM = side * WALL_OFFSET_M;
        points.add(
            new Point(
                wall.x1M() + alongM * cosine - offsetM * sine,
                wall.y1M() + alongM * sine + offsetM * cosine));
      }
    }
  }
}
