// The handheld page.
import { FIXED_RADIO_LABELS } from "../api/roster.js";
import { EvidenceState } from "../evidence/evidence-state.js";
import { createFootageStatus } from "../evidence/footage-status.js";
import { createPhotoOrderList } from "../photo/photo-order-list.js";
import { formatCount } from "../ui/labels.js";
import { createOverflowCue } from "../ui/overflow-cue.js";
import { PrivateCall } from "../ui/private-call.js";
import { createReplayPanel } from "../ui/replay-panel.js";
import { startPage } from "../ui/session.js";
import { createUnsentList } from "../ui/unsent-list.js";
import { createAlertList, createNearbyList } from "./alert-list.js";
import { announceAssignments } from "./assignment-notices.js";
import { createCallPicker } from "./call-picker.js";
import { EmergencyCache } from "./emergency-cache.js";
import { createEmergencyPanel } from "./emergency-panel.js";
import { HeadsetLink } from "./headset-link.js";
import { createHolderPanel } from "./holder-panel.js";
import { LivePanel } from "./live-panel.js";
import { NoticeList } from "./notice-list.js";
import { createOrderList } from "./order-list.js";
import { OrderStates } from "./order-states.js";
import { OwnIncidents } from "./own-incidents.js";
import { reportPositions } from "./position-reporter.js";
import { bindReportForm } from "./report-form.js";
import { createResponseList } from "./response-list.js";
import { createShownFeedList } from "./shown-feeds.js";
import { createTalkPanel } from "./talk-panel.js";
import { createUnattendedNotice } from "./unattended-notice.js";
import { Viewer } from "./viewer.js";

const RENDER_INTERVAL_MS = 100;
/** @type {Parameters<typeof createOverflowCue>[1]} What must not be out of view without a cue. */
const WATCHED_ITEMS = [
  { selector: "#own-emergencies li", describe: () => "your emergency" },
  { selector: "#live", describe: () => "your camera" },
  { selector: "#orders li", describe: (count) => formatCount(count, "order") },
  { selector: "#responses li", describe: () => "your response" },
  { selector: "#nearby li", describe: (count) => formatCount(count, "emergency", "emergencies") },
  { selector: "#photo-orders li", describe: (count) => formatCount(count, "photo") },
  { selector: "#notices li", describe: (count) => formatCount(count, "notice") },
  { selector: "#unsent li", describe: (count) => `${count} not sent` },
  { selector: "#report", describe: () => "report form" },
  { selector: "#replay", describe: () => "replay list" },
  { selector: "#feed", describe: () => "video" },
];

await startPage(RENDER_INTERVAL_MS, (session) => {
  if (session.device.role in FIXED_RADIO_LABELS) return [createUnattendedNotice(session)];
  const call = new PrivateCall(session);
  const viewer = new Viewer(session);
  const livePanel = new LivePanel(session);
  const emergencyCache = new EmergencyCache(session);
  const notices = new NoticeList(session);
  const incidents = new OwnIncidents(session);
  announceAssignments(session, notices, livePanel);
  const orderStates = new OrderStates(session);
  addEventListener("storage", (event) => orderStates.onStorageChanged(event));
  bindReportForm(session);
  reportPositions(session);
  return [
    createEmergencyPanel(session, livePanel, call, emergencyCache, notices, incidents),
    () => livePanel.render(),
    () => notices.render(),
    createOrderList(session, orderStates),
    createPhotoOrderList(session, orderStates),
    createShownFeedList(orderStates, viewer),
    createResponseList(session, viewer, notices),
    createNearbyList(session, viewer),
    createUnsentList(
      session,
      ({ draft, isExpired = false }) => draft.kind === "alert" && (isExpired || !draft.emergency),
    ),
    createAlertList(session, viewer, orderStates),
    createFootageStatus(new EvidenceState(session)),
    createTalkPanel(
      session,
      call,
      emergencyCache,
      incidents,
      new HeadsetLink(session, orderStates),
    ),
    createReplayPanel(session),
    createHolderPanel(session),
    createCallPicker(session, call),
    () => call.render(),
    createOverflowCue("overflow-cue", WATCHED_ITEMS),
  ];
});
