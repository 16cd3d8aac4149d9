import { waitForMs } from "../api/clock.js";
import { getElement, setDisabled, setNotice, setText } from "../ui/dom.js";
import { decodeBase64 } from "./base64.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "../wall/wall-state.js" */
/** @import {EvidenceState} from "./evidence-state.js" */
/** @import {ExportJob, ExportSummary} from "./types.d.ts" */

const POLL_INTERVAL_MS = 300;
const PING_TIMEOUT_MS = 3000;

/**
 * Downloads the selected alert's evidence. Only a recorder's own wall can, because a recording may
 * hold private speech that other screens must not hear.
 * @param {Session} session
 * @param {WallState} state
 * @param {EvidenceState} evidence
 * @returns {() => void} the render function
 */
export function createExportControl(session, state, evidence) {
  const button = getElement("export");
  const link = document.createElement("a");
  /** @type {Map<string, string>} By alert ID. */
  const outcomes = new Map();
  /** @type {Entry | undefined} */
  let shownAlert;
  let isRunning = false;

  button.onclick = async () => {
    if (!shownAlert) return;
    const { id: alertId, sender } = shownAlert;
    const isWholeIncident = isGrouped(shownAlert);
    isRunning = true;
    outcomes.delete(alertId);
    render();
    try {
      // The recording shows an outage only after 30 s of silence.
      const [{ file, summary }, isSenderReached] = await Promise.all([
        runExport(session.connection, alertId, isWholeIncident),
        session.connection.pingDevice(sender, PING_TIMEOUT_MS),
      ]);
      URL.revokeObjectURL(link.href);
      link.href = URL.createObjectURL(file);
      link.download = `incident-${alertId}.zip`;
      link.click();
      outcomes.set(alertId, describeSummary(summary, isSenderReached));
    } catch (error) {
      outcomes.set(alertId, `Export failed: ${/** @type {Error} */ (error).message}`);
    }
    isRunning = false;
    render();
    getElement("export-outcome").scrollIntoView({ block: "nearest" });
  };
  return render;

  /** @param {Entry} alert */
  function isGrouped(alert) {
    return (state.findRecord(alert)?.alerts.length ?? 1) > 1;
  }

  function render() {
    shownAlert = state.selectedAlert;
    const recorders = evidence.value?.recorders ?? [];
    const isRecorder = recorders.some(({ id }) => id === session.device.id);
    const names = recorders.map(({ id }) => session.roster.getName(id)).join(" or ");
    const action = isRunning
      ? "Exporting…"
      : `Export evidence${shownAlert && isGrouped(shownAlert) ? " of the whole incident" : ""}`;
    setText(button, isRecorder ? action : `Export on ${names || "a recorder"}`);
    setDisabled(button, !isRecorder || isRunning);
    setNotice("export-outcome", outcomes.get(shownAlert?.id ?? "") ?? "");
  }
}

/**
 * @param {Connection} connection
 * @param {string} alertId
 * @param {boolean} isWholeIncident
 */
async function runExport(connection, alertId, isWholeIncident) {
  /** @type {ExportJob} */
  let job = await connection.call("start_export", {
    alert_id: alertId,
    whole_incident: isWholeIncident,
  });
  while (job.state === "running") {
    await waitForMs(POLL_INTERVAL_MS);
    job = await connection.call("get_export", { id: job.id });
  }
  if (!job.summary) throw new Error(String(job.failure));
  const parts = [];
  for (let offset = 0; ;) {
    const { data } = await connection.call("read_export", { id: job.id, offset });
    if (data === null) throw new Error("the recorder cannot read the file");
    if (data === "") break;
    const part = decodeBase64(data);
    parts.push(part);
    offset += part.size;
  }
  return { file: new Blob(parts, { type: "application/zip" }), summary: job.summary };
}

/**
 * @param {ExportSummary} summary
 * @param {boolean} isSenderReached
 */
function describeSummary(
  { video_count, voice_count, photo_count, gap_count, pending_count, signed },
  isSenderReached,
) {
  return [
    `Exported. Video files: ${video_count}. Voice files: ${voice_count}. Photos: ${photo_count}. Gaps: ${gap_count}.`,
    (pending_count > 0 || !isSenderReached) &&
      "A guard may hold footage that is not uploaded yet: export again later.",
    !signed && "NOT signed: the recorder's credentials file is unreadable.",
  ]
    .filter(Boolean)
    .join(" ");
}
