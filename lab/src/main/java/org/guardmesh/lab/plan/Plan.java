package org.guardmesh.lab.plan;

import java.util.List;
import java.util.Set;
import org.guardmesh.lab.scenario.Device;

/**
 * A roster's coverage as it is, the radios to add, and its coverage with them.
 *
 * @param uncertainIds the suggestions at {@link Site.Access#HIDDEN} sites
 */
public record Plan(
    PlanOptions options,
    Survey current,
    List<Device> suggestions,
    Set<Integer> uncertainIds,
    Survey planned) {}
