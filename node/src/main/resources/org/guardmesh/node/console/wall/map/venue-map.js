import { getLevel } from "../../api/positions.js";
import { getElement, setOptions, setText, setVisible, skipUnchanged } from "../../ui/dom.js";
import { describeHeardBy, formatCount, formatLevelSuffix } from "../../ui/labels.js";
import { bindEnlargement } from "../enlargement.js";
import { describeRadioFault } from "../fixed-radios.js";
import { describeContact, describeLocation } from "../guard-health.js";
import { FloorPlan } from "./floor-plan.js";
import {
  drawFixedRadios,
  drawGuards,
  drawLinks,
  drawLoad,
  drawRadii,
  drawReports,
  drawZoneNames,
  findNearest,
} from "./layers.js";
import { createMarkers } from "./markers.js";
import { Viewport } from "./viewport.js";
/** @import {Point} from "../../api/types.d.ts" */
/** @import {Session} from "../../ui/session.js" */
/** @import {WallState} from "../wall-state.js" */
/** @import {GuardMark} from "./layers.js" */

const ALL_LEVELS = "all";
const HOVER_RADIUS_PX = 12;
const MAX_SCALE_LENGTH_PX = 90;
const BUTTON_ZOOM_FACTOR = 2;
/** The wheel distance that doubles the zoom. */
const WHEEL_DOUBLING_PX = 300;

/**
 * The map of guards, radio load and open alerts. The wheel zooms it, and a drag pans it. A
 * chosen level hides the guards and radios of the others, but no alert.
 */
export class VenueMap {
  #session;
  #state;
  #viewport = new Viewport();
  #floorPlan = new FloorPlan();
  #canvas = getElement("map", HTMLCanvasElement);
  /** Everything but the alerts, which change more often. */
  #background = new OffscreenCanvas(1, 1);

  /** @type {GuardMark[]} */
  #guardMarks = [];
  #levelSelect = getElement("map-level", HTMLSelectElement);
  #renderMarkers;
  #renderGuards = skipUnchanged(
    () => {
      this.#drawBackground();
      this.#renderSummary();
    },
    () => [
      this.#session.contacts.byId,
      this.#session.sync.staleReason,
      this.#viewport.revision,
      this.#levelSelect.value,
    ],
  );
  /** @type {{x: number, y: number} | undefined} Where the pointer is on the canvas. */
  #pointer;

  /**
   * @param {Session} session
   * @param {WallState} state
   */
  constructor(session, state) {
    this.#session = session;
    this.#state = state;
    this.#renderMarkers = createMarkers(session, state, this.#viewport);
    new ResizeObserver(([{ contentRect }]) => {
      this.#viewport.setSize(contentRect);
      this.#canvas.width = this.#background.width = Math.ceil(contentRect.width * devicePixelRatio);
      this.#canvas.height = this.#background.height = Math.ceil(
        contentRect.height * devicePixelRatio,
      );
      this.render();
    }).observe(this.#canvas);
    session.roster.on("change", () => this.#updateContent());
    session.connection.on("open", async () => {
      await this.#floorPlan.load(session.connection);
      this.#updateContent();
    });
    this.#updateContent();
    this.#bindControls();
  }

  render() {
    const viewport = this.#viewport;
    const state = this.#state;
    if (viewport.width === 0 || viewport.height === 0) return;
    const contacts = this.#session.contacts.byId;
    this.#renderGuards();
    const context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    context.reset();
    context.drawImage(this.#background, 0, 0);
    context.scale(devicePixelRatio, devicePixelRatio);
    drawReports(
      context,
      state.openReports.map((alert) => viewport.project(state.findPosition(alert) ?? alert.post)),
    );
    const positions = this.#renderMarkers().flatMap(({ position }) => position ?? []);
    drawRadii(
      context,
      positions.flatMap(({ radius_m, ...point }) =>
        radius_m
          ? { ...viewport.project(point), radiusPx: radius_m * viewport.pixelsPerMeter }
          : [],
      ),
    );
    const selected = this.#findSelectedPosition();
    if (selected) {
      const listeners = (selected.heard_by ?? []).flatMap(
        (id) => contacts?.get(id)?.position ?? this.#session.roster.findDevice(id)?.post ?? [],
      );
      drawLinks(
        context,
        viewport.project(selected),
        listeners.map((point) => viewport.project(point)),
      );
    }
    this.#renderCaption();
  }

  #findSelectedPosition() {
    const alert = this.#state.selectedAlert;
    return alert && this.#state.findPosition(alert);
  }

  #updateContent() {
    const { guards, fixedRadios, levels } = this.#session.roster;
    setVisible(this.#levelSelect, levels.length > 1);
    setOptions(this.#levelSelect, [ALL_LEVELS, ...levels.map(String)], ALL_LEVELS, (value) =>
      value === ALL_LEVELS ? "All levels" : `Level ${value}`,
    );
    setVisible(getElement("fixed-radio-legend"), fixedRadios.length > 0);
    const posts = [...guards, ...fixedRadios].map(({ post }) => post);
    this.#viewport.setContent([...posts, ...this.#floorPlan.corners]);
  }

  /** @param {Point} point */
  #isOnChosenLevel(point) {
    return [ALL_LEVELS, String(getLevel(point))].includes(this.#levelSelect.value);
  }

  #listShownGuards() {
    const { roster, contacts } = this.#session;
    return roster.guards.filter(({ id, post }) =>
      this.#isOnChosenLevel(contacts.byId?.get(id)?.position ?? post),
    );
  }

  #bindControls() {
    this.#levelSelect.onchange = () => this.render();
    const viewport = this.#viewport;
    const canvas = this.#canvas;
    bindEnlargement(getElement("map-panel"), getElement("enlarge-map"));
    const actions = {
      "zoom-in": () => viewport.zoomBy(BUTTON_ZOOM_FACTOR),
      "zoom-out": () => viewport.zoomBy(1 / BUTTON_ZOOM_FACTOR),
      "zoom-fit": () => viewport.resetView(),
    };
    for (const [id, changeView] of Object.entries(actions)) {
      getElement(id).onclick = () => {
        changeView();
        this.render();
      };
    }
    getElement("map-view").onwheel = (event) => {
      event.preventDefault();
      const { x, y } = canvas.getBoundingClientRect();
      viewport.zoomBy(2 ** (-event.deltaY / WHEEL_DOUBLING_PX), { x: event.x - x, y: event.y - y });
      this.render();
    };
    canvas.onpointerdown = ({ pointerId }) => canvas.setPointerCapture(pointerId);
    canvas.onpointermove = (event) => {
      this.#pointer = { x: event.offsetX, y: event.offsetY };
      if (!canvas.hasPointerCapture(event.pointerId)) return this.#renderCaption();
      viewport.panBy(event.movementX, event.movementY);
      this.render();
    };
    canvas.onpointerleave = () => {
      this.#pointer = undefined;
      this.#renderCaption();
    };
  }

  #drawBackground() {
    const { roster, contacts } = this.#session;
    const viewport = this.#viewport;
    this.#guardMarks = this.#listShownGuards()
      .map((guard) => {
        const contact = contacts.byId?.get(guard.id);
        return { guard, contact, ...viewport.project(contact?.position ?? guard.post) };
      })
      .filter((mark) => viewport.contains(mark));
    const posts = roster.guards
      .filter(({ post }) => this.#isOnChosenLevel(post))
      .map(({ id, post }) => ({ zone: roster.getZone(id), ...viewport.project(post) }))
      .filter((post) => viewport.contains(post));
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
      this.#background.getContext("2d")
    );
    context.reset();
    context.scale(devicePixelRatio, devicePixelRatio);
    this.#floorPlan.draw(context, viewport);
    drawLoad(context, this.#guardMarks);
    const spacingPx = Math.sqrt(
      (viewport.width * viewport.height) / Math.max(1, this.#guardMarks.length),
    );
    drawGuards(context, this.#guardMarks, Math.min(4, spacingPx / 6));
    drawFixedRadios(
      context,
      roster.fixedRadios
        .filter(({ post }) => this.#isOnChosenLevel(post))
        .map((radio) => ({
          ...viewport.project(radio.post),
          hasFault: describeRadioFault(radio, contacts.byId?.get(radio.id)) !== "",
        })),
    );
    const fontSizePx = parseFloat(getComputedStyle(this.#canvas).fontSize);
    drawZoneNames(
      context,
      Map.groupBy(posts, ({ zone }) => zone),
      fontSizePx,
      viewport.width,
    );
  }

  #renderSummary() {
    const { contacts, sync } = this.#session;
    const lengthM = this.#viewport.getScaleLengthM(MAX_SCALE_LENGTH_PX);
    setText(getElement("map-scale"), `${lengthM} m`);
    getElement("map-scale").style.width = `${lengthM * this.#viewport.pixelsPerMeter}px`;
    const outsideCount = this.#listShownGuards().length - this.#guardMarks.length;
    setText(
      getElement("map-outside"),
      outsideCount > 0 ? `${formatCount(outsideCount, "guard")} off the map` : "",
    );
    const peak = [...(contacts.byId?.values() ?? [])]
      .filter(({ in_contact }) => in_contact)
      .reduce((max, { utilization }) => Math.max(max, utilization), 0);
    setText(
      getElement("load-summary"),
      sync.staleReason ? "not up to date" : `peak load ${Math.round(peak * 100)}%`,
    );
  }

  #renderCaption() {
    const mark = this.#pointer && findNearest(this.#guardMarks, this.#pointer, HOVER_RADIUS_PX);
    const parts = mark
      ? [
          mark.guard.name,
          this.#session.roster.getZone(mark.guard.id) +
            formatLevelSuffix(this.#session.roster, mark.contact?.position ?? mark.guard.post),
          describeContact(mark.contact, this.#session.sync),
          describeLocation(mark.contact),
        ]
      : [];
    const position = mark ? mark.contact?.position : this.#findSelectedPosition();
    parts.push(describeHeardBy(this.#session.roster, position));
    setText(getElement("map-caption"), parts.filter(Boolean).join(" · "));
  }
}
