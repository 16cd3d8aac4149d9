// Echoes each timeout's ID when it is due. See clock.js.
onmessage = ({ data: { id, delayMs } }) => setTimeout(() => postMessage(id), delayMs);
