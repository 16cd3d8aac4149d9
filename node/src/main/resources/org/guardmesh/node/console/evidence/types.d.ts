/** The JSON shapes of docs/operating/evidence.md. Only the type checker reads this file. */

export interface Recorder {
  id: number;
  state: "recording" | "disk_full" | "disk_error" | "offline";
  free_mib: number;
}

export interface Evidence {
  recorders: Recorder[];
  footage: { bytes: number; evicted_clip_count: number; error: string | null };
}

export interface ExportJob {
  id: string;
  state: "running" | "finished" | "failed";
  failure: string | null;
  summary: ExportSummary | null;
}

export interface ExportSummary {
  video_count: number;
  voice_count: number;
  photo_count: number;
  gap_count: number;
  pending_count: number;
  signed: boolean;
}
