import { fillSlots, getElement, setNotice, setText, skipUnchanged } from "../ui/dom.js";
import { formatCount } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { createOverflowCue } from "../ui/overflow-cue.js";
import { RowLimit } from "../ui/row-limit.js";
import { renderAlert } from "./alert-row.js";
import { renderIncident } from "./incident-row.js";
import { getLeadAlert } from "./incidents.js";
import { submitResponses } from "./operator.js";
import { createMatcher, createSearchText } from "../ui/search.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {Incident} from "./incidents.js" */
/** @import {WallState} from "./wall-state.js" */

/**
 * Lists every open incident, whatever the search, and below them the other alerts that match it.
 * @param {Session} session
 * @param {WallState} state
 * @returns {() => void} the render function
 */
export function createIncidentPanel(session, state) {
  const search = getElement("search", HTMLInputElement);
  const rowLimit = new RowLimit("more-incidents", render);
  const initialRowCount = rowLimit.rowCount;
  /** @type {ListView<Incident>} A click acts on the alerts that the row last counted. */
  const incidentList = new ListView("emergencies", {
    templateId: "incidents-row",
    getKey: ({ alerts }) => alerts[0].id,
    updateRow: (row, incident) => renderIncident(session, state, row, incident),
    actions: {
      select: (incident) => state.selectAlert(getLeadAlert(incident)),
      acknowledge: ({ alerts }) => submitResponses(session, "acknowledge", alerts),
    },
  });
  /** @type {ListView<Entry>} */
  const otherList = new ListView("incidents", {
    getKey: ({ id }) => id,
    updateRow: (row, alert) => {
      row.ariaCurrent = String(alert === state.selectedAlert);
      const progress = renderAlert(session, state, row, alert);
      const outcome = !state.findIncident(alert) && state.findRecord(alert)?.outcome;
      fillSlots(row, {
        acknowledge: progress === "open",
        response: outcome ? `Outcome: ${outcome.text}` : "",
      });
    },
    actions: {
      select: (alert) => state.selectAlert(alert),
      acknowledge: (alert) => submitResponses(session, "acknowledge", [alert]),
    },
  });
  /** @type {WeakMap<Entry, string>} */
  const searchTexts = new WeakMap();
  let matchingReportCount = 0;
  const countCutOffGuards = skipUnchanged(
    () => session.contacts.countCutOffGuards(),
    () => [session.contacts.byId, session.roster.guards],
  );
  const renderCue = createOverflowCue("incident-cue", [
    { selector: "#unsent li", describe: (count) => `${count} not sent` },
    {
      selector: "#emergencies li",
      describe: (count) => formatCount(count, "incident"),
    },
    {
      selector: "#incidents li:not([data-state=resolved])",
      describe: (count) => formatCount(count, "open report"),
      getTotalCount: () => matchingReportCount,
    },
  ]);
  search.oninput = () => {
    for (const id of ["emergencies", "other-alerts"]) getElement(id).scrollTop = 0;
    render();
  };
  return render;

  function render() {
    const { emergencies, unacknowledgedEmergencies, openReports, resolvedAlerts } = state;
    const matcher = createMatcher(search.value);
    const isMatch = (/** @type {Entry} */ alert) => !matcher || matcher(getSearchText(alert));
    const matchingIncidents = state.incidents.filter(({ alerts }) => alerts.some(isMatch));
    incidentList.render([...matchingIncidents, ...state.incidents]);
    const otherReports = openReports.filter((alert) => !state.findRecord(alert));
    const matches = [...otherReports, ...resolvedAlerts].filter(isMatch);
    otherList.render(rowLimit.apply(matches));
    state.areOlderAlertsListed = matcher !== undefined || rowLimit.rowCount > initialRowCount;

    matchingReportCount = otherReports.filter(isMatch).length;
    const isCrowded = state.selectedAlert !== undefined && state.incidents.length > 1;
    getElement("incident-panel").classList.toggle("crowded", isCrowded);
    getElement("other-alerts").classList.toggle("resolved", matchingReportCount === 0);
    const openCount = emergencies.length + openReports.length;
    const waitingCount =
      unacknowledgedEmergencies.length +
      openReports.filter((alert) => !session.log.findAcknowledgement(alert)).length;
    const qualifier = describeSilentDevices() ? " known" : "";
    const summary = `${openCount} open${qualifier}, ${waitingCount} not acknowledged`;
    setText(
      getElement("incident-summary"),
      session.sync.staleReason ? (openCount > 0 ? `${openCount} open known` : "unknown") : summary,
    );
    setNotice("incident-notice", describeStaleness() || describeSilentDevices());
    setNotice(
      "no-incidents",
      matches.length + matchingIncidents.length > 0 ? "" : describeEmptyList(matcher !== undefined),
    );
    renderCue();
  }

  /** A resolved alert leaves the top of the list, so its undelivered resolution is counted here too. */
  function describeStaleness() {
    const { sync, log, device } = session;
    if (!sync.staleReason) return "";
    const count = log
      .listResponsesOf(device.id)
      .filter((response) => !sync.isShared(response)).length;
    return (
      sync.describeStaleness() +
      (count > 0 ? `. ${formatCount(count, "response")} not delivered` : "")
    );
  }

  /** A screen can be in sync with its neighbors while another part of the venue is cut off. */
  function describeSilentDevices() {
    const guardCount = countCutOffGuards();
    const names = session.contacts.listSilentScreens();
    if (guardCount > 0) names.push(formatCount(guardCount, "guard"));
    return names.length > 0 ? `May be incomplete: ${names.join(", ")} not heard` : "";
  }

  /** @param {boolean} isSearching */
  function describeEmptyList(isSearching) {
    if (session.sync.staleReason) return "Unknown: alerts may be missing";
    if (isSearching) return "No alert matches";
    if (state.incidents.length > 0) return "";
    return "No alerts received";
  }

  /** @param {Entry} alert */
  function getSearchText(alert) {
    const { sender_name, sender_zone, emergency, type, text } = alert;
    const searchText =
      searchTexts.get(alert) ??
      createSearchText(sender_name, sender_zone, emergency ? "emergency" : "", type, text);
    searchTexts.set(alert, searchText);
    return searchText;
  }
}
