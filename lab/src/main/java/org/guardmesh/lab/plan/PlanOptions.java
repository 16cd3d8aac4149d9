package org.guardmesh.lab.plan;

import java.util.List;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;

/**
 * What {@link Planner} may add.
 *
 * @param sites where radios can be mounted, or an empty list to have sites generated
 * @param isForCapacity whether wired radios ignore islands and cut vertices
 * @param marginDb the power above {@link FieldParameters#LINK_DBM} that an added radio's links need
 * @param firstId the first added radio's ID, or the next free one after it
 */
public record PlanOptions(
    LinkBudget budget,
    List<Site> sites,
    int maxRepeaterCount,
    int maxWiredRadioCount,
    boolean isForCapacity,
    double marginDb,
    int firstId) {
  /** Keeps a link in the open while a guard walks 3 m from the post. */
  public static final double DEFAULT_MARGIN_DB = 3;

  public PlanOptions withMaxWiredRadioCount(int count) {
    return new PlanOptions(
        budget, sites, maxRepeaterCount, count, isForCapacity, marginDb, firstId);
  }

  double getSiteLinkDbm() {
    return FieldParameters.LINK_DBM + marginDb;
  }
}
