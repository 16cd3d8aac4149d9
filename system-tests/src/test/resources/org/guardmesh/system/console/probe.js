// Runs before a page's own scripts in the browser tests. It observes the page from outside, through
// the browser's interfaces, so the console contains no test hooks.
(() => {
  if (location.protocol !== "http:") return;

  /** TestMedia draws each frame's index along the top edge, in this many black or white cells. */
  const BARCODE_BITS = 8;
  const RECORDING_RATE_HZ = 4000;
  /** The longest interval between two base frames that `padBaseLayer` fills. */
  const MAX_PADDING_MS = 1000;

  /** @typedef {{timeMs: number, index: number, label?: string}} Sighting */
  /** @typedef {{samples: number[], timesMs: number[]}} Recording */

  const probe = {
    /** @type {number[]} */
    toneFrequenciesHz: [],
    /** @type {MediaStreamTrack[]} Every camera and microphone track that the page has opened. */
    tracks: [],
    voiceFrameCount: 0,
    voiceGapCount: 0,
    /** @type {Sighting[]} */
    captures: [],
    /** @type {Sighting[]} */
    pictures: [],
    /** @type {Recording} */
    microphone: { samples: [], timesMs: [] },
    /** @type {Recording} */
    speaker: { samples: [], timesMs: [] },
    isRecordingMicrophone: false,
    lastTapMs: 0,
    lastPress: new Event("none"),
    /** When the first media frame after the last tap came from the node. */
    firstFrameMs: 0,
    socketCount: 0,
    publishedCodec: "",
    getLayerKbps,
    recordCamera,
    recordPictures,
    recordSpeaker,
    isBlank,
    measureRendering,
    measureInput,
    advanceClock,
    isUncovered,
    setInputTarget,
    hasAcceptedInput,
    rotateCamera,
    dropRepliesAfter,
    dropRequests,
    padBaseLayer,
    collectTexts,
    stopTimers,
    /** @type {string[]} The kinds of device, `audio` or `video`, that cannot be opened. */
    missingDevices: [],
    isMicrophoneMuted: false,
  };
  Object.assign(window, { probe });

  /** Times are on the wall clock, which the browsers of one machine share. */
  const getTimeMs = (monotonicMs = performance.now()) =>
    monotonicMs + Date.now() - performance.now();
  const reader = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(BARCODE_BITS, 1).getContext("2d", { willReadFrequently: true })
  );
  /** @type {MediaStreamAudioDestinationNode | undefined} */
  let speakerTap;

  addEventListener("pointerdown", (event) => (probe.lastPress = event), true);
  addEventListener("pointerup", ({ timeStamp }) => {
    probe.lastTapMs = getTimeMs(timeStamp);
    probe.firstFrameMs = 0;
  });

  /** @type {EventTarget} */
  let inputTarget;
  /** @type {Map<string, Event>} The events that have reached `inputTarget`, by type. */
  const inputEvents = new Map();
  for (const type of ["pointerdown", "click"]) {
    addEventListener(
      type,
      (event) => event.composedPath().includes(inputTarget) && inputEvents.set(type, event),
      true,
    );
  }

  /** @param {Element} element the control that the next input is meant for */
  function setInputTarget(element) {
    inputTarget = element;
    inputEvents.clear();
  }

  /** @param {string} eventType the event that completes the input */
  function hasAcceptedInput(eventType) {
    return inputEvents.get("pointerdown")?.defaultPrevented === false && inputEvents.has(eventType);
  }

  const { getUserMedia } = MediaDevices.prototype;
  MediaDevices.prototype.getUserMedia = async function (
    /** @type {MediaStreamConstraints=} */ constraints,
  ) {
    if (probe.missingDevices.some((kind) => kind in Object(constraints))) {
      throw new DOMException("Requested device not found", "NotFoundError");
    }
    const stream = await getUserMedia.call(this, constraints);
    probe.tracks.push(...stream.getTracks());
    const [track] = stream.getAudioTracks();
    if (track) Object.defineProperty(track, "muted", { get: () => probe.isMicrophoneMuted });
    if (track && probe.isRecordingMicrophone) recordAudio(track, probe.microphone, () => 0);
    return stream;
  };

  const sockets = new WeakSet();
  const layerBytes = [0, 0, 0];
  let publishStartMs = 0;
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (/** @type {string | Uint8Array<ArrayBuffer>} */ message) {
    if (!sockets.has(this)) {
      probe.socketCount++;
      sockets.add(this);
      this.addEventListener("message", (/** @type {MessageEvent} */ { data }) => {
        if (typeof data !== "string") probe.firstFrameMs ||= getTimeMs();
      });
    }
    if (typeof message === "string") {
      probe.publishedCodec = JSON.parse(message).codec ?? probe.publishedCodec;
    } else if (message[0] === 1) {
      publishStartMs ||= performance.now();
      layerBytes[message[1]] += message.length;
    }
    send.call(this, message);
  };

  /** Returns the mean bitrate of each video layer that the page has published. */
  function getLayerKbps() {
    return layerBytes.map((bytes) =>
      Math.round((8 * bytes) / (performance.now() - publishStartMs)),
    );
  }

  const { start: startTone } = OscillatorNode.prototype;
  OscillatorNode.prototype.start = function (/** @type {number=} */ when) {
    probe.toneFrequenciesHz.push(this.frequency.value);
    startTone.call(this, when);
  };

  let voiceEndS = 0;
  const { start: startBuffer } = AudioBufferSourceNode.prototype;
  AudioBufferSourceNode.prototype.start = function (/** @type {number=} */ when) {
    if (probe.voiceFrameCount++ > 0 && Number(when) > voiceEndS + 0.001) probe.voiceGapCount++;
    voiceEndS = Number(when) + Number(this.buffer?.duration);
    startBuffer.call(this, when);
  };

  /** @param {number} durationMs by how much the page's clocks jump */
  function advanceClock(durationMs) {
    for (const clock of [performance, Date]) {
      const readClock = clock.now.bind(clock);
      clock.now = () => readClock() + durationMs;
    }
    const { get } = Object(Object.getOwnPropertyDescriptor(Event.prototype, "timeStamp"));
    Object.defineProperty(Event.prototype, "timeStamp", {
      get() {
        return get.call(this) + durationMs;
      },
    });
  }

  let areTimersStopped = false;
  for (const name of /** @type {const} */ (["setTimeout", "setInterval"])) {
    const schedule = window[name].bind(window);
    Object.assign(window, {
      [name]: (/** @type {() => void} */ callback, /** @type {number} */ delayMs) =>
        schedule(() => areTimersStopped || callback(), delayMs),
    });
  }

  /** Drops every timer of the page, which is the limit of what a browser does to a hidden tab. */
  function stopTimers() {
    areTimersStopped = true;
  }

  /** @param {string} selector */
  function isUncovered(selector) {
    const element = /** @type {Element} */ (document.querySelector(selector));
    const { x, width, top, bottom } = element.getBoundingClientRect();
    return [top + 3, bottom - 3].every((y) =>
      element.contains(document.elementFromPoint(x + width / 2, y)),
    );
  }

  /** @type {number | undefined} */
  let cameraRotation;

  /** @param {number} degrees the rotation of each picture; the first call precedes the capture */
  function rotateCamera(degrees) {
    const isInstalled = cameraRotation !== undefined;
    cameraRotation = degrees;
    if (isInstalled) return;
    const { prototype } = MediaStreamTrackProcessor;
    const { get } = Object(Object.getOwnPropertyDescriptor(prototype, "readable"));
    /** @type {TransformerTransformCallback<VideoFrame | AudioData, VideoFrame | AudioData>} */
    const transform = (data, output) => {
      if (!(data instanceof VideoFrame)) return output.enqueue(data);
      output.enqueue(new VideoFrame(data, Object({ rotation: cameraRotation })));
      data.close();
    };
    Object.defineProperty(prototype, "readable", {
      get() {
        return get.call(this).pipeThrough(new TransformStream({ transform }));
      },
    });
  }

  /** @param {string} op once the page has sent it, the page hears nothing more from its node */
  function dropRepliesAfter(op) {
    const { send: sendMessage } = WebSocket.prototype;
    let isDropping = false;
    WebSocket.prototype.send = function (/** @type {string | Uint8Array<ArrayBuffer>} */ message) {
      isDropping ||= typeof message === "string" && JSON.parse(message).op === op;
      if (isDropping) this.onmessage = null;
      sendMessage.call(this, message);
    };
  }

  /** @param {string} op the operation that no longer reaches the node */
  function dropRequests(op) {
    const { send: sendMessage } = WebSocket.prototype;
    WebSocket.prototype.send = function (/** @type {string | Uint8Array<ArrayBuffer>} */ message) {
      if (typeof message !== "string" || JSON.parse(message).op !== op)
        sendMessage.call(this, message);
    };
  }

  /**
   * Appends zeros, which a VP9 decoder skips, to base frames until that layer has `rateKbps`. The
   * encoder targets a size for each frame, so its bitrate falls with a busy machine's frame rate.
   * @param {number} rateKbps
   */
  function padBaseLayer(rateKbps) {
    const { send: sendMessage } = WebSocket.prototype;
    const bytesPerMs = rateKbps / 8;
    let sentUntilMs = 0;
    WebSocket.prototype.send = function (/** @type {string | Uint8Array<ArrayBuffer>} */ message) {
      if (typeof message === "string" || message[0] !== 1 || message[1] !== 0) {
        sendMessage.call(this, message);
        return;
      }
      const nowMs = performance.now();
      sentUntilMs = Math.max(sentUntilMs || nowMs, nowMs - MAX_PADDING_MS);
      const padded = new Uint8Array(Math.max(message.length, (nowMs - sentUntilMs) * bytesPerMs));
      padded.set(message);
      sentUntilMs += padded.length / bytesPerMs;
      sendMessage.call(this, padded);
    };
  }

  /**
   * Returns each distinct text that an element has during `durationMs`.
   * @param {string} selector
   * @param {number} durationMs
   */
  async function collectTexts(selector, durationMs) {
    const element = /** @type {Element} */ (document.querySelector(selector));
    const texts = new Set([element.textContent]);
    const observer = new MutationObserver(() => texts.add(element.textContent));
    observer.observe(element, { subtree: true, childList: true, characterData: true });
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    observer.disconnect();
    return [...texts];
  }

  /** Records everything that the page sends to its audio output from now on. */
  function recordSpeaker() {
    const { connect } = GainNode.prototype;
    /** @param {AudioNode} destination */
    function connectWithTap(destination) {
      const audio = /** @type {AudioContext} */ (destination.context);
      if (!speakerTap) {
        speakerTap = audio.createMediaStreamDestination();
        const getDelayMs = () => (audio.baseLatency + audio.outputLatency) * 1000;
        recordAudio(speakerTap.stream.getAudioTracks()[0], probe.speaker, getDelayMs);
      }
      // @ts-expect-error `this` is the gain node.
      for (const node of [speakerTap, destination]) Reflect.apply(connect, this, [node]);
    }
    Object.assign(GainNode.prototype, { connect: connectWithTap });
  }

  /**
   * @param {MediaStreamTrack} track
   * @param {Recording} recording
   * @param {() => number} getDelayMs how long after its delivery a block is heard
   */
  async function recordAudio(track, recording, getDelayMs) {
    const { readable } = new MediaStreamTrackProcessor({ track, maxBufferSize: 1000 });
    let [sum, count, phase] = [0, 0, 0];
    for await (const block of /** @type {ReadableStream<AudioData>} */ (readable)) {
      const startMs = getTimeMs() + getDelayMs() - block.duration / 1000;
      const samples = new Float32Array(block.numberOfFrames);
      block.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      samples.forEach((sample, index) => {
        [sum, count, phase] = [sum + sample, count + 1, phase + RECORDING_RATE_HZ];
        if (phase < block.sampleRate) return;
        recording.samples.push(sum / count);
        recording.timesMs.push(startMs + (1000 * index) / block.sampleRate);
        [sum, count, phase] = [0, 0, phase - block.sampleRate];
      });
      block.close();
    }
  }

  /** Records the browser's capture time of each camera frame. */
  function recordCamera() {
    const video = /** @type {HTMLVideoElement} */ (document.getElementById("preview"));
    video.requestVideoFrameCallback((_, { captureTime, width, height }) => {
      probe.captures.push({
        timeMs: getTimeMs(captureTime),
        index: readBarcode(video, width, height),
      });
      recordCamera();
    });
  }

  /** Records the animation frame in which each picture of the first feed appears. */
  function recordPictures() {
    const canvas = document.querySelector('.feed[data-state="live"] canvas');
    if (canvas instanceof HTMLCanvasElement && canvas.checkVisibility()) {
      const timeMs = getTimeMs();
      const index = readBarcode(canvas, canvas.width, canvas.height);
      const label = document.querySelector('[data-slot="quality"]')?.textContent;
      if (index !== probe.pictures.at(-1)?.index) probe.pictures.push({ timeMs, index, label });
    }
    requestAnimationFrame(recordPictures);
  }

  /**
   * @param {CanvasImageSource} image
   * @param {number} width
   * @param {number} height
   */
  function readBarcode(image, width, height) {
    reader.imageSmoothingEnabled = false;
    reader.drawImage(image, 0, height / 20, width, 1, 0, 0, BARCODE_BITS, 1);
    const { data } = reader.getImageData(0, 0, BARCODE_BITS, 1);
    let index = 0;
    for (let bit = 0; bit < BARCODE_BITS; bit++) index |= Number(data[4 * bit] > 127) << bit;
    return index;
  }

  /** Returns whether the first feed's canvas has no visible pixel. */
  function isBlank() {
    reader.reset();
    const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector(".feed canvas"));
    reader.drawImage(canvas, 0, 0, BARCODE_BITS, 1);
    return reader.getImageData(0, 0, BARCODE_BITS, 1).data.every((value) => value === 0);
  }

  /**
   * Returns the time that the page takes to handle `text` in `input`, with the layout.
   * @param {HTMLInputElement} input
   * @param {string} text
   */
  function measureInput(input, text) {
    const startMs = performance.now();
    input.value = text;
    input.dispatchEvent(new Event("input"));
    document.body.getBoundingClientRect();
    return performance.now() - startMs;
  }

  /**
   * Returns the intervals between animation frames, and the number of pictures shown.
   * @param {number} durationMs
   */
  async function measureRendering(durationMs) {
    let pictureCount = 0;
    const { transferFromImageBitmap } = ImageBitmapRenderingContext.prototype;
    ImageBitmapRenderingContext.prototype.transferFromImageBitmap = function (
      /** @type {ImageBitmap?} */ bitmap,
    ) {
      pictureCount += Number(bitmap !== null);
      transferFromImageBitmap.call(this, bitmap);
    };
    const intervalsMs = [];
    let lastMs = await new Promise(requestAnimationFrame);
    for (const endMs = lastMs + durationMs; lastMs < endMs;) {
      const nowMs = await new Promise(requestAnimationFrame);
      intervalsMs.push(nowMs - lastMs);
      lastMs = nowMs;
    }
    return { intervalsMs, pictureCount };
  }
})();
