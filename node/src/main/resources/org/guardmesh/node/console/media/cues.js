/** Each cue's tone frequencies and the length of one tone. They differ in rhythm as well as pitch. */
const CUES = {
  emergency: { frequenciesHz: [960, 720, 960, 720, 960, 720], toneMs: 180, gain: 0.5 },
  manDown: { frequenciesHz: [1400, 1400, 1400, 1400], toneMs: 140, gain: 0.7 },
  order: { frequenciesHz: [520, 660, 780, 1040], toneMs: 220, gain: 0.5 },
  orderEnded: { frequenciesHz: [1040, 780, 520], toneMs: 320, gain: 0.5 },
  notice: { frequenciesHz: [660, 660, 990], toneMs: 160, gain: 0.4 },
  call: { frequenciesHz: [700, 840, 700, 840], toneMs: 80, gain: 0.3 },
  callEnded: { frequenciesHz: [840, 560], toneMs: 200, gain: 0.3 },
  videoLost: { frequenciesHz: [440, 220], toneMs: 300, gain: 0.3 },
  sent: { frequenciesHz: [880], toneMs: 250, gain: 0.2 },
  replay: { frequenciesHz: [1320, 990, 1320, 990], toneMs: 70, gain: 0.2 },
  granted: { frequenciesHz: [900, 1200], toneMs: 50, gain: 0.15 },
  busy: { frequenciesHz: [330, 330, 330], toneMs: 130, gain: 0.3 },
  preempted: { frequenciesHz: [900, 600, 300], toneMs: 160, gain: 0.3 },
};
const TONE_DUTY_CYCLE = 0.85;

/** @typedef {keyof typeof CUES} CueName */

/** Sounds and vibrations. */
export class Cues {
  /** @type {CueName[]} The cues that only vibrate, because a headset plays them. */
  mutedNames = [];

  #audio;
  /** @type {Map<CueName, number>} */
  #endTimesS = new Map();

  /** @param {AudioContext} audio */
  constructor(audio) {
    this.#audio = audio;
  }

  /**
   * Plays a cue, unless it is already playing: 300 emergencies at once sound like one.
   * @param {CueName} name
   * @returns {boolean} false if the browser blocks sound
   */
  play(name) {
    const audio = this.#audio;
    const { frequenciesHz, toneMs, gain } = CUES[name];
    let startS = audio.currentTime;
    if (audio.state !== "running") return false;
    if (startS < (this.#endTimesS.get(name) ?? 0)) return true;
    const output = new GainNode(audio, { gain });
    output.connect(audio.destination);
    for (const frequency of this.mutedNames.includes(name) ? [] : frequenciesHz) {
      const tone = new OscillatorNode(audio, { type: "triangle", frequency });
      tone.connect(output);
      tone.start(startS);
      tone.stop(startS + (toneMs / 1000) * TONE_DUTY_CYCLE);
      startS += toneMs / 1000;
    }
    this.#endTimesS.set(name, startS);
    navigator.vibrate?.(frequenciesHz.flatMap(() => [toneMs / 2, toneMs / 2]));
    return true;
  }
}
