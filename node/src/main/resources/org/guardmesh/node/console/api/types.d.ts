/** The JSON shapes of docs/reference/api.md. Only the type checker reads this file. */

export interface Point {
  x_m: number;
  y_m: number;
  /** A reply omits level 0. */
  level?: number;
}

export interface ReportedPosition extends Point {
  source: string;
  age_ms: number;
  /** Contains the device nine times in ten. */
  radius_m?: number;
  /** The devices with the strongest radio links to it. */
  heard_by?: number[];
}

export interface Device {
  id: number;
  name: string;
  role: "guard" | "screen" | "relay" | "repeater" | "wired_radio";
  observer?: boolean;
  post: Point;
  talkgroups: string[];
  zone: string;
  device_name: string;
  staff_id: string;
  suspended: boolean;
}

export interface Talkgroup {
  name: string;
  may_talk: boolean;
  may_listen: boolean;
  private: boolean;
}

export interface Status extends Device {
  neighbor_count: number;
  command_reachable: boolean;
  mesh_path: boolean;
  alerts_current: boolean;
  alerts_sync_age_ms: number | null;
  guard_silence_ms: number | null;
  private_call: CallStatus | null;
  headset: "playing" | "silent" | null;
  patches?: Patch[];
  disk_error: string | null;
  revoked: boolean;
  awaiting_key: boolean;
  awaiting_assignments: boolean;
  version: string;
  position: ReportedPosition | null;
}

export interface Patch {
  name: string;
  talkgroup: string;
  enabled: boolean;
  state: string;
  detail: string;
}

export interface CallStatus {
  id: string;
  state: "calling" | "ringing" | "connected" | "ended" | "busy" | "holder_changed" | "timed_out";
  peer: GuardIdentity;
  peer_silence_ms: number;
  peer_page_open: boolean;
}

export interface Draft {
  kind: "alert" | "order" | "acknowledge" | "resolve" | "incident";
  type?: string;
  emergency?: boolean;
  text?: string;
  subject?: string;
  /** The ID of an order's photo. */
  photo?: string | null;
  position?: ReportedPosition;
  /** Replaces the time that the draft has waited in the outbox. */
  age_ms?: number;
  /** Who held each device in an order's subject when it was written. */
  staff_ids?: string[];
}

export interface Entry extends Required<Omit<Draft, "kind" | "position" | "age_ms" | "staff_ids">> {
  kind: Draft["kind"] | "confirmed";
  id: string;
  request_id: number;
  sender: number;
  sender_name: string;
  sender_zone: string;
  sender_staff_id?: string;
  created_at_ms: number;
  received_at_ms: number;
  post: Point;
  position: ReportedPosition | null;
  late: boolean;
  /** Who has confirmed, or who held the devices that an order lists. */
  guards?: GuardIdentity[];
}

export type Answer = "on_way" | "on_scene" | "cannot_go";

export type IncidentChange = Pick<
  Entry,
  "id" | "sender" | "sender_name" | "created_at_ms" | "text"
>;

export interface Responder extends Omit<GuardIdentity, "zone"> {
  status: Answer | "sent";
  active: boolean;
}

/** An item of `get_incidents`. */
export interface IncidentRecord {
  id: string;
  talkgroup: string;
  alerts: string[];
  owner: IncidentChange | null;
  outcome: IncidentChange | null;
  share?: IncidentChange | null;
  notes: IncidentChange[];
  dispatches: string[];
  responders: Responder[];
}

export interface GuardIdentity {
  id: number;
  name: string;
  zone: string;
  staff_id: string;
}

export type AlertStatus = "sending" | "saved" | "delivered";

export interface Contact {
  id: number;
  in_contact: boolean;
  silence_ms: number;
  position: ReportedPosition | null;
  utilization: number;
  page_open: boolean;
  on_lan: boolean;
  battery_percent: number | null;
  version: string | null;
  disk: "ok" | "low" | "error";
}

export interface NearbyGuard {
  id: number;
  basis: "position" | "hops" | "post";
  distance_m: number;
  level_difference: number;
  hop_count: number | null;
  radius_m: number | null;
}

export interface MapDescription {
  has_origin: boolean;
  bearing_deg: number | null;
  floor_plan: { bottom_left: Point; top_right: Point } | null;
}

export interface FeedList {
  feeds: { source: number; stream_id: number }[];
  pinned_sources: number[];
}

/** Times are microseconds on the device clock. */
export interface MediaFrame {
  number: number;
  captureTimeUs: number;
  payload: Uint8Array;
}

export interface VideoFields extends MediaFrame {
  layer: number;
  reference: number;
}

export interface VoiceFields extends MediaFrame {
  talkgroup: string;
}

export interface Delivery {
  source: number;
  deadlineUs: number;
}

/** The node's events, and those that the connection adds. */
export interface Events {
  open: undefined;
  close: undefined;
  status: Status;
  video: VideoFields & Delivery;
  voice: VoiceFields & Delivery;
  preview: MediaFrame & Delivery;
  alerts: { alerts: Entry[]; cursor: string; current: boolean };
  urgent_alerts: { alerts: Entry[] };
  roster_changed: object;
  alert_status: { id: string; status: AlertStatus };
  keyframe_request: object;
  preview_request: object;
  video_codec: { source: number; codec: string };
  video_refused: { source: number; reason: string };
  headset: { state: Status["headset"] };
  talk_granted: { talkgroup: string };
  talk_audience: {
    talkgroup: string;
    command: "listening" | "not_listening" | "not_reached";
    has_subscriber: boolean;
    stored: boolean;
  };
  talk_refused: { talkgroup: string; reason: string };
}

export interface FixedCamera {
  source: number;
  name: string;
  error: string;
}
