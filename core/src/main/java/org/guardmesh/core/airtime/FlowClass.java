package org.guardmesh.core.airtime;

/** What a flow carries, from the last to lose airtime to the first. Alerts precede all of them. */
public enum FlowClass {
  EMERGENCY_VOICE,
  VOICE,
  PINNED_BASE,
  EMERGENCY_BASE,
  BASE,
  /** The base layer that a new camera sends towards command before anyone asks. */
  UNREQUESTED_BASE,
  /** The stills that stand in for a refused feed. */
  PREVIEW,
  /** The photo of an order. */
  URGENT_TRANSFER,
  LAYER_1,
  LAYER_2,
  /** Uploads of footage and photos. */
  BULK
}
