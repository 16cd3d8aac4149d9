// The command wall.
import { getLocalWallTimeMs } from "../api/clock.js";
import { EvidenceState } from "../evidence/evidence-state.js";
import { createExportControl } from "../evidence/export-control.js";
import { PhotoView } from "../evidence/photo-view.js";
import { createRecorderStatus } from "../evidence/recorder-status.js";
import { getElement, setText } from "../ui/dom.js";
import { formatTime } from "../ui/labels.js";
import { PrivateCall } from "../ui/private-call.js";
import { createReplayPanel } from "../ui/replay-panel.js";
import { startPage } from "../ui/session.js";
import { createUnsentList } from "../ui/unsent-list.js";
import { createAlertDetail } from "./alert-detail.js";
import { createDispatch } from "./dispatch.js";
import { createEscalation } from "./escalation.js";
import { createFixedCameraPicker } from "./fixed-cameras.js";
import { createFixedRadioList } from "./fixed-radios.js";
import { GuardDialog } from "./guard-dialog.js";
import { createIncidentDetail } from "./incident-detail.js";
import { bindIncidentForm } from "./incident-form.js";
import { createIncidentPanel } from "./incident-panel.js";
import { VenueMap } from "./map/venue-map.js";
import { bindOperatorName } from "./operator.js";
import { OrderForm } from "./order-form.js";
import { createOrderPanel } from "./order-panel.js";
import { createPatchPanel } from "./patch-panel.js";
import { createRadioPanel } from "./radio-panel.js";
import { createRollCall } from "./roll-call.js";
import { bindShowDialog } from "./show-dialog.js";
import { createTileGrid } from "./tile-grid.js";
import { TileSelection } from "./tile-selection.js";
import { WallState } from "./wall-state.js";

const RENDER_INTERVAL_MS = 200;

await startPage(RENDER_INTERVAL_MS, (session) => {
  const state = new WallState(session);
  const tiles = new TileSelection(state);
  const call = new PrivateCall(session);
  const guardDialog = new GuardDialog(session, call);
  const orderForm = new OrderForm(session, state);
  const map = new VenueMap(session, state);
  const evidence = new EvidenceState(session);
  const photo = new PhotoView(session.connection);
  const isObserver = Boolean(session.roster.findDevice(session.device.id)?.observer);
  document.body.classList.toggle("observer", isObserver);
  getElement("observer-notice").hidden = !isObserver;
  bindOperatorName();
  bindIncidentForm(session);
  bindShowDialog(session);
  return [
    () => state.updateAlerts(),
    createEscalation(session, state),
    createTileGrid(session, state, tiles),
    createFixedCameraPicker(session, tiles),
    createUnsentList(session),
    createAlertDetail(session, state, tiles, call),
    createIncidentDetail(session, state),
    createDispatch(session, state, orderForm),
    () => photo.showPhoto(state.selectedAlert),
    createExportControl(session, state, evidence),
    // It measures the panel, so it follows every other change there, and one layout suffices.
    createIncidentPanel(session, state),
    createRecorderStatus(session, evidence),

    () => orderForm.render(),
    createOrderPanel(session, state),
    createRadioPanel(session, state, tiles, call),
    createPatchPanel(session),
    createReplayPanel(session),
    createFixedRadioList(session),
    createRollCall(session, state, orderForm, guardDialog),
    () => guardDialog.render(),
    () => call.render(),
    () => map.render(),
    () => setText(getElement("clock"), formatTime(getLocalWallTimeMs())),
  ];
});
