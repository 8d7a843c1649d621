// The media Worker's way to its member, which is another Worker or lanternhall-meet. The messages are the same.

const RETRY_MS = 200;
const MOST_BUFFERED = 4 << 20;

/**
 * @param {MessagePort | string} member
 * @param {(message: Uint8Array) => void} onMessage
 * @param {(down: boolean) => void} onChange
 * @returns {(message: Uint8Array<ArrayBuffer>) => boolean} Sends, and says whether it could.
 */
export function connect(member, onMessage, onChange) {
  /** @param {MessageEvent<ArrayBuffer>} event */
  const onmessage = ({ data }) => onMessage(new Uint8Array(data));
  if (typeof member !== "string") {
    member.onmessage = onmessage;
    return (message) => {
      member.postMessage(message.buffer);
      return true;
    };
  }

  /** @type {WebSocket} */
  let socket;
  // The browser drops its connections, even on loopback, whenever a network comes or goes.
  const open = () => {
    socket = Object.assign(new WebSocket(member), { binaryType: "arraybuffer", onmessage });
    socket.onopen = () => onChange(false);
    socket.onclose = () => {
      onChange(true);
      setTimeout(open, RETRY_MS);
    };
  };
  open();
  return (message) => {
    if (socket.readyState !== WebSocket.OPEN || socket.bufferedAmount > MOST_BUFFERED) return false;
    socket.send(message);
    return true;
  };
}
