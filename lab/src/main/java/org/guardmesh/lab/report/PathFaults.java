package org.guardmesh.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.check.FeedResult.Stall;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;

/** Finds the faults of a scenario that touched a feed's path when a stall began. */
final class PathFaults {
  /** A path can fail this long after a fault has ended. */
  private static final double MAX_DELAY_S = 1.5;

  /** The last frame before a stall can precede the fault by this much. */
  private static final double MAX_LEAD_S = 0.5;

  /** A device that catches up after an outage loads the radios within this distance. */
  private static final double CATCH_UP_RANGE_M = 25;

  private final DeviceLocator locator;
  private final Set<Integer> path;
  private final List<Point> pathRadios;
  private final boolean isAtScreens;
  private final double startS;
  private final List<String> descriptions = new ArrayList<>();

  PathFaults(DeviceLocator locator, Set<Integer> path, Stall stall) {
    this.locator = locator;
    this.path = path;
    isAtScreens = stall.isScreen();
    startS = stall.startMs() / 1000;
    pathRadios = locator.locateRadios(path, startS);
  }

  List<String> describeFaults(List<Action> events) {
    events.forEach(this::addFault);
    return descriptions;
  }

  private void addFault(Action action) {
    double atS = action.atS();
    if (action instanceof Action.Crash crash) {
      addDevices("crash", atS, 0, crash.devices(), path::contains);
      if (crash.downS() != null) {
        addDevices("restart", atS + crash.downS(), 0, crash.devices(), this::isNearPath);
      }
    } else if (action instanceof Action.Pause pause) {
      addDevices("pause", atS, 0, pause.devices(), path::contains);
      addDevices("resumption", atS + pause.durationS(), 0, pause.devices(), this::isNearPath);
    } else if (action instanceof Action.Move move) {
      addDevices("move", atS, move.durationS(), move.devices(), path::contains);
    } else if (action instanceof Action.Partition cut) {
      addDevices("partition", atS, cut.durationS(), cut.devices(), path::contains);
    } else if (action instanceof Action.Jam jam) {
      if (isConcurrent(atS, jam.durationS())
          && isWithinRange(new Point(jam.xM(), jam.yM()), jam.radiusM())) {
        addLine(atS, "%.0f%% jam at (%.0f, %.0f)", 100 * jam.share(), jam.xM(), jam.yM());
      }
    } else if (action instanceof Action.CutLan cut) {
      if (isAtScreens && isConcurrent(atS, cut.durationS())) {
        addLine(atS, "cut of the link to LAN %s", cut.name());
      }
    } else if (isAtScreens && isConcurrent(atS, 0)) {
      if (action instanceof Action.Cell cell) {
        addLine(atS, "change of cell %s", cell.name());
      } else if (action instanceof Action.Relay relay) {
        addLine(atS, "change of the rate of relay %s", relay.devices());
      }
    }
  }

  private void addDevices(
      String fault, double atS, double durationS, DeviceIds devices, IntPredicate isAffected) {
    if (!isConcurrent(atS, durationS)) {
      return;
    }
    List<Integer> affected = devices.ids().stream().filter(isAffected::test).toList();
    if (!affected.isEmpty()) {
      addLine(
          atS,
          "%s of %s%s",
          fault,
          locator.findCentralDevice(affected, startS).formatText(),
          affected.size() > 1 ? " and " + (affected.size() - 1) + " more along the path" : "");
    }
  }

  private boolean isConcurrent(double atS, double durationS) {
    return atS <= startS + MAX_LEAD_S && startS <= atS + durationS + MAX_DELAY_S;
  }

  private boolean isNearPath(int device) {
    return locator.locateRadios(List.of(device), startS).stream()
        .anyMatch(position -> isWithinRange(position, CATCH_UP_RANGE_M));
  }

  private boolean isWithinRange(Point center, double radiusM) {
    return pathRadios.stream()
        .anyMatch(each -> each.getDistanceM(center.xM(), center.yM()) <= radiusM);
  }

  private void addLine(double atS, String format, Object... arguments) {
    descriptions.add(
        String.format(
            Locale.ROOT, "%.1f s: %s", atS, String.format(Locale.ROOT, format, arguments)));
  }
}
