package org.guardmesh.lab.plan;

import java.util.List;
import java.util.Map;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.node.api.Json;

/**
 * A plan as the object that {@code plan --json} prints. docs/operating/planning.md lists its
 * fields.
 */
public final class PlanJson {
  private PlanJson() {}

  public static Map<String, ?> formatPlan(Plan plan) {
    return Json.createObject(
        "current", formatSurvey(plan.current()),
        "sites", plan.suggestions().stream().map(radio -> formatSite(plan, radio)).toList(),
        "planned", formatSurvey(plan.planned()));
  }

  private static Map<String, ?> formatSite(Plan plan, Device radio) {
    return Json.createObject(
        "id",
        radio.id(),
        "role",
        radio.role(),
        "x_m",
        radio.xM(),
        "y_m",
        radio.yM(),
        "level",
        radio.elevation().level(),
        "z_m",
        radio.elevation().zM(),
        "uncertain",
        plan.uncertainIds().contains(radio.id()));
  }

  private static Map<String, ?> formatSurvey(Survey survey) {
    return Json.createObject(
        "islands", survey.getIslands().stream().map(PlanJson::listIds).toList(),
        "cut_vertices", survey.getCutVertices().stream().map(PlanJson::formatCutVertex).toList(),
        "guards_without_radio", listIds(survey.listGuardsWithoutRadio()),
        "near_station_limit", listIds(survey.listRadiosNearStationLimit()),
        "mean_hop_count", survey.getMeanHopCount(),
        "max_hop_count", survey.getHopQuantile(1),
        "peak_load", survey.getPeakLoad(),
        "radios", survey.getRadios().stream().map(radio -> formatRadio(survey, radio)).toList());
  }

  private static Map<String, ?> formatCutVertex(Survey.CutVertex cut) {
    return Json.createObject(
        "id",
        cut.device().id(),
        "guard_count",
        cut.guardCount(),
        "guards",
        listIds(cut.listedGuards()));
  }

  private static Map<String, ?> formatRadio(Survey survey, Device radio) {
    int hopCount = survey.getHopCount(radio);
    return Json.createObject(
        "id",
        radio.id(),
        "hop_count",
        hopCount == HopCounts.UNREACHABLE ? null : hopCount,
        "station_count",
        survey.getStationCount(radio));
  }

  private static List<Integer> listIds(List<Device> devices) {
    return devices.stream().map(Device::id).toList();
  }
}
