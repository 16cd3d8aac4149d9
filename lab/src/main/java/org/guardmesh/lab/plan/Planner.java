package org.guardmesh.lab.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Station;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.node.input.InputException;

/**
 * Chooses sites for fixed radios. Repeaters join islands and then bypass cut vertices. Wired radios
 * close the gaps that remain, and the rest of them add capacity. See
 * journal/design/coverage-planning.md.
 */
public final class Planner {
  private final PlanOptions options;
  private final MeshGraph rosterGraph;
  private final SiteTable visibleSites;
  private final SiteTable allSites;
  private final List<Station> radios = new ArrayList<>();

  private Planner(MeshGraph rosterGraph, PlanOptions options) {
    this.options = options;
    this.rosterGraph = rosterGraph;
    List<Site> candidates =
        options.sites().isEmpty()
            ? SiteGenerator.generateSites(rosterGraph, options.budget(), options.getSiteLinkDbm())
            : options.sites();
    visibleSites =
        new SiteTable(
            candidates.stream().filter(site -> site.access() != Site.Access.HIDDEN).toList(),
            options.budget(),
            options.getSiteLinkDbm());
    allSites = new SiteTable(candidates, options.budget(), options.getSiteLinkDbm());
  }

  public static Plan createPlan(List<Device> devices, PlanOptions options) {
    Survey current = new Survey(devices, options);
    Planner planner = new Planner(current.getGraph(), options);
    planner.placeRadios();
    List<Device> suggestions = planner.createDevices(devices);
    List<Device> allDevices = Stream.concat(devices.stream(), suggestions.stream()).toList();
    Set<Integer> uncertainIds =
        suggestions.stream()
            .filter(radio -> !planner.visibleSites.hasSiteOf(radio.toStation()))
            .map(Device::id)
            .collect(Collectors.toSet());
    return new Plan(
        options,
        current,
        suggestions,
        uncertainIds,
        suggestions.isEmpty() ? current : new Survey(allDevices, options));
  }

  private void placeRadios() {
    while (closeGap(visibleSites) || closeGap(allSites)) {
      removeRedundantRepeaters();
    }
    radios.addAll(
        new CapacitySearch(visibleSites)
            .findWiredRadios(rosterGraph.withRadios(radios), countSpareWiredRadios()));
    removeRedundantRepeaters();
  }

  /** Adds the next radios against a gap, and returns whether there were any. */
  private boolean closeGap(SiteTable sites) {
    GapSearch search = new GapSearch(rosterGraph.withRadios(radios), sites);
    return radios.addAll(
            search.findRepeaters(options.maxRepeaterCount() - countRadios(Station.Kind.REPEATER)))
        || (!options.isForCapacity()
            && countSpareWiredRadios() > 0
            && radios.addAll(search.findWiredRadio()));
  }

  /** Later radios can make an earlier repeater unnecessary, which frees it for another gap. */
  private void removeRedundantRepeaters() {
    Coverage coverage = new Coverage(rosterGraph.withRadios(radios));
    for (int index = radios.size() - 1; index >= 0; index--) {
      if (!radios.get(index).isWired()) {
        Station repeater = radios.remove(index);
        Coverage without = new Coverage(rosterGraph.withRadios(radios));
        if (without.countIsolatedGuards() > coverage.countIsolatedGuards()
            || without.countDependencies() > coverage.countDependencies()) {
          radios.add(index, repeater);
        }
      }
    }
  }

  private int countSpareWiredRadios() {
    return options.maxWiredRadioCount() - countRadios(Station.Kind.WIRED_RADIO);
  }

  private int countRadios(Station.Kind kind) {
    return (int) radios.stream().filter(radio -> radio.kind() == kind).count();
  }

  private List<Device> createDevices(List<Device> roster) {
    Set<Integer> usedIds = roster.stream().map(Device::id).collect(Collectors.toSet());
    int[] ids =
        IntStream.range(0, Member.MAX_ID)
            .map(offset -> (options.firstId() - 1 + offset) % Member.MAX_ID + 1)
            .filter(id -> !usedIds.contains(id))
            .limit(radios.size())
            .toArray();
    if (ids.length < radios.size()) {
      throw new InputException(
          "the roster leaves " + ids.length + " device IDs for " + radios.size() + " new radios");
    }
    List<Device> devices = new ArrayList<>();
    for (Station radio : radios) {
      int id = ids[devices.size()];
      devices.add(
          new Device(
              id,
              (radio.isWired() ? "wired-radio-" : "repeater-") + id,
              Role.valueOf(radio.kind().name()),
              radio.post().xM(),
              radio.post().yM(),
              radio.elevation(),
              true,
              List.of()));
    }
    return devices;
  }
}
