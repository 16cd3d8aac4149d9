package org.guardmesh.lab.capacity;

import java.util.List;
import org.guardmesh.lab.plan.Plan;

/**
 * The result of {@link CapacityPlanner}.
 *
 * @param plan the coverage plan with the chosen radios
 * @param candidates every set of radios that was simulated, by size; the first has none
 */
public record CapacityPlan(Plan plan, Capacity chosen, List<Capacity> candidates) {}
