// What the map's canvas shows. Each kind of mark has its own shape, so color is not the only cue.
import { isFresh } from "../../api/positions.js";
import { isReachable } from "../guard-health.js";
/** @import {Contact, Device} from "../../api/types.d.ts" */
/** @import {Pixel} from "./viewport.js" */

const COLORS = {
  reported: "#5fd99a",
  stale: "#a7b0be",
  post: "#8ab8ff",
  missing: "#fdb022",
  load: "#a855f7",
  report: "#ff8f85",
  link: "#f2f4f7",
};
const LOAD_CELL_PX = 10;
/** The mesh sheds video near this channel utilization, so it gets the strongest color. */
const FULL_LOAD = 0.5;

/** @typedef {Pixel & {guard: Device, contact: Contact | undefined}} GuardMark */
/** @typedef {CanvasRenderingContext2D | OffscreenCanvasRenderingContext2D} Context */

/**
 * Shades each cell by the highest utilization that a guard in it reports.
 * @param {Context} context
 * @param {GuardMark[]} marks
 */
export function drawLoad(context, marks) {
  /** @type {Map<string, Pixel & {load: number}>} */
  const cells = new Map();
  for (const mark of marks.filter(({ contact }) => contact?.in_contact)) {
    const [x, y] = [mark.x, mark.y].map((value) => value - (value % LOAD_CELL_PX));
    const load = Math.max(mark.contact?.utilization ?? 0, cells.get(`${x},${y}`)?.load ?? 0);
    cells.set(`${x},${y}`, { x, y, load });
  }
  context.fillStyle = COLORS.load;
  for (const { x, y, load } of cells.values()) {
    context.globalAlpha = Math.min(1, load / FULL_LOAD);
    context.fillRect(x, y, LOAD_CELL_PX, LOAD_CELL_PX);
  }
  context.globalAlpha = 1;
}

/**
 * @param {Context} context
 * @param {GuardMark[]} marks
 * @param {number} radius
 */
export function drawGuards(context, marks, radius) {
  const [reported, stale, posts, missing] = [
    new Path2D(),
    new Path2D(),
    new Path2D(),
    new Path2D(),
  ];
  const arm = Math.max(3, 1.5 * radius);
  for (const { x, y, contact } of marks) {
    if (!isReachable(contact)) {
      for (const direction of [-1, 1]) {
        missing.moveTo(x - arm, y - direction * arm);
        missing.lineTo(x + arm, y + direction * arm);
      }
    } else if (isFresh(contact?.position)) {
      reported.moveTo(x, y);
      reported.arc(x, y, radius * 1.2, 0, 2 * Math.PI);
    } else if (contact?.position) {
      stale.moveTo(x, y - arm);
      stale.lineTo(x + arm, y + arm);
      stale.lineTo(x - arm, y + arm);
      stale.closePath();
    } else {
      posts.rect(x - radius, y - radius, 2 * radius, 2 * radius);
    }
  }
  strokePath(context, posts, COLORS.post, radius / 2.5);
  strokePath(context, stale, COLORS.stale, 1);
  context.fillStyle = COLORS.reported;
  context.fill(reported);
  strokePath(context, missing, COLORS.missing, arm / 2);
}

/**
 * @param {Context} context
 * @param {(Pixel & {hasFault: boolean})[]} marks
 */
export function drawFixedRadios(context, marks) {
  const [working, faulty] = [new Path2D(), new Path2D()];
  for (const { x, y, hasFault } of marks) {
    (hasFault ? faulty : working).addPath(new Path2D(`M${x} ${y - 6}l6 6l-6 6l-6 -6z`));
  }
  context.fillStyle = COLORS.reported;
  context.fill(working);
  strokePath(context, faulty, COLORS.missing, 2);
}

/**
 * Writes each zone's name at its most central post, unless it would overprint another name.
 * @param {Context} context
 * @param {Map<string, Pixel[]>} postsByZone
 * @param {number} fontSizePx
 * @param {number} mapWidthPx a name at the edge moves inwards
 */
export function drawZoneNames(context, postsByZone, fontSizePx, mapWidthPx) {
  Object.assign(context, {
    font: `600 ${fontSizePx}px system-ui`,
    textAlign: "center",
    fillStyle: "#f2f4f7",
    strokeStyle: "#000",
    lineWidth: 3,
    lineJoin: "round",
  });
  /** @type {(Pixel & {width: number})[]} */
  const labels = [];
  for (const [zone, posts] of postsByZone) {
    const mean = {
      x: posts.reduce((sum, { x }) => sum + x, 0) / posts.length,
      y: posts.reduce((sum, { y }) => sum + y, 0) / posts.length,
    };
    const post = findNearest(posts, mean, Infinity) ?? mean;
    const width = context.measureText(zone).width + fontSizePx;
    const x = Math.max(width / 2, Math.min(post.x, mapWidthPx - width / 2));
    const y = Math.max(post.y, 1.5 * fontSizePx);
    const isOverlapping = labels.some(
      (label) =>
        Math.abs(label.x - x) < (label.width + width) / 2 && Math.abs(label.y - y) < 2 * fontSizePx,
    );
    if (isOverlapping) continue;
    labels.push({ x, y, width });
    context.strokeText(zone, x, y - fontSizePx / 2);
    context.fillText(zone, x, y - fontSizePx / 2);
  }
}

/**
 * @param {Context} context
 * @param {Pixel[]} pixels
 */
export function drawReports(context, pixels) {
  const rings = new Path2D();
  for (const { x, y } of pixels) rings.roundRect(x - 6, y - 6, 12, 12, 6);
  strokePath(context, rings, COLORS.report, 1.5);
}

/**
 * Draws the circle that contains each guard nine times in ten.
 * @param {Context} context
 * @param {(Pixel & {radiusPx: number})[]} circles
 */
export function drawRadii(context, circles) {
  const discs = new Path2D();
  for (const { x, y, radiusPx } of circles) {
    discs.moveTo(x + radiusPx, y);
    discs.arc(x, y, radiusPx, 0, 2 * Math.PI);
  }
  context.fillStyle = `${COLORS.report}30`;
  context.fill(discs);
  strokePath(context, discs, COLORS.report, 1);
}

/**
 * Joins a guard to the devices that hear it best.
 * @param {Context} context
 * @param {Pixel} guard
 * @param {Pixel[]} listeners
 */
export function drawLinks(context, guard, listeners) {
  const lines = new Path2D();
  for (const { x, y } of listeners) {
    lines.moveTo(guard.x, guard.y);
    lines.lineTo(x, y);
  }
  strokePath(context, lines, COLORS.link, 1);
}

/**
 * @template {Pixel} Mark
 * @param {Mark[]} marks
 * @param {Pixel} target
 * @param {number} maxDistancePx
 */
export function findNearest(marks, target, maxDistancePx) {
  const getDistancePx = (/** @type {Pixel} */ { x, y }) => Math.hypot(x - target.x, y - target.y);
  return marks
    .filter((mark) => getDistancePx(mark) <= maxDistancePx)
    .sort((a, b) => getDistancePx(a) - getDistancePx(b))
    .at(0);
}

/**
 * @param {Context} context
 * @param {Path2D} path
 * @param {string} color
 * @param {number} width
 */
function strokePath(context, path, color, width) {
  context.strokeStyle = color;
  context.lineWidth = width;
  context.stroke(path);
}
