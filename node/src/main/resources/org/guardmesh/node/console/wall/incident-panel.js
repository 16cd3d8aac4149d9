import { fillSlots, getElement, setNotice, setText } from "../ui/dom.js";
import { formatCount } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { createOverflowCue } from "../ui/overflow-cue.js";
import { RowLimit } from "../ui/row-limit.js";
import { renderAlert } from "./alert-row.js";
import { submitResponses } from "./operator.js";
import { createMatcher, createSearchText } from "../ui/search.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

/**
 * Lists every open emergency, whatever the search, and below them the other alerts that match it.
 * @param {Session} session
 * @param {WallState} state
 * @returns {() => void} the render function
 */
export function createIncidentPanel(session, state) {
  const search = getElement("search", HTMLInputElement);
  const rowLimit = new RowLimit("more-incidents", render);
  const [emergencyList, otherList] = ["emergencies", "incidents"].map(createList);
  /** @type {WeakMap<Entry, string>} */
  const searchTexts = new WeakMap();
  let matchingReportCount = 0;
  const renderCue = createOverflowCue("incident-cue", [
    { selector: "#unsent li", describe: (count) => `${count} not sent` },
    {
      selector: "#emergencies li",
      describe: (count) => formatCount(count, "emergency", "emergencies"),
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

  /** @param {string} name */
  function createList(name) {
    return new ListView(name, {
      templateId: "incidents-row",
      getKey: (/** @type {Entry} */ { id }) => id,
      updateRow: (row, alert) => {
        row.ariaCurrent = String(alert === state.selectedAlert);
        const progress = renderAlert(session, state, row, alert);
        fillSlots(row, { acknowledge: progress === "open" });
      },
      actions: {
        select: (alert) => state.selectAlert(alert),
        acknowledge: (alert) => submitResponses(session, "acknowledge", state.listRepeats(alert)),
      },
    });
  }

  function render() {
    const { emergencies, unacknowledgedEmergencies, openReports, resolvedAlerts } = state;
    const matcher = createMatcher(search.value);
    const isMatch = (/** @type {Entry} */ alert) => !matcher || matcher(getSearchText(alert));
    // Repeats share the row of the first that is unacknowledged.
    const ordered = [
      ...Map.groupBy([...unacknowledgedEmergencies, ...emergencies], (alert) =>
        state.listRepeats(alert),
      ).values(),
    ].map(([first]) => first);
    const matchingEmergencies = ordered.filter(isMatch);
    emergencyList.render([...matchingEmergencies, ...ordered]);
    const matches = [...openReports, ...resolvedAlerts].filter(isMatch);
    otherList.render(rowLimit.apply(matches));

    matchingReportCount = openReports.filter(isMatch).length;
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
      matches.length + matchingEmergencies.length > 0
        ? ""
        : describeEmptyList(matcher !== undefined),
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
    const guardCount = session.contacts.countSilentGuards();
    const names = session.contacts.listSilentScreens();
    if (guardCount > 0) names.push(formatCount(guardCount, "guard"));
    return names.length > 0 ? `May be incomplete: ${names.join(", ")} not heard` : "";
  }

  /** @param {boolean} isSearching */
  function describeEmptyList(isSearching) {
    if (session.sync.staleReason) return "Unknown: alerts may be missing";
    if (isSearching) return "No alert matches";
    if (state.emergencies.length > 0) return "";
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
