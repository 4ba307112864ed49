// The control messages of docs/protocol.md, as objects with a `kind`.

export const Kind = { PING: 1, PONG: 2, STATUS: 3, PROOF: 4, WISH: 7, ROUTE: 8, STANDING: 9, HANDOVER: 10 };

/** Why a viewer has no picture, or not the best one. */
export const Why = {
  BEST: 0, STARTING: 1, LINK: 2, UNSTEADY: 3, SHARED: 4, CAMERA_LINK: 5, CAPPED: 6, NO_CAMERA: 7, TOO_SLOW: 8, NO_LEASE: 9, NO_CODEC: 10,
  LATE_SOURCE: 11, TOO_FAR: 12,
};

const HEADER_SIZE = 12;
const PING_WORDS = 4; // at least
const PONG_SIZE = 20;
const VERSION_2 = 0x80;
const RTCP_APP = 204;
const NAME = 0x53544459; // STDY

/** Returns the datagram for a message. */
export function encode({ kind, ...fields }) {
  const body = kind === Kind.PING ? ping(fields) : new TextEncoder().encode(JSON.stringify(fields));
  const length = Math.ceil((HEADER_SIZE + body.length) / 4);
  const datagram = new Uint8Array(4 * length).fill(' '.charCodeAt(0));
  datagram.set(words(((VERSION_2 | kind) << 24) | (RTCP_APP << 16) | (length - 1), 1, NAME));
  datagram.set(body, HEADER_SIZE);
  return datagram;
}

/** Returns the message in an ArrayBuffer, or undefined if there is none. */
export function decode(datagram) {
  const view = new DataView(datagram);
  if (view.byteLength < HEADER_SIZE || view.getUint8(1) !== RTCP_APP || view.getUint32(8) !== NAME) return undefined;
  const kind = view.getUint8(0) & 0x1f;
  const body = new DataView(datagram, HEADER_SIZE);
  if (kind === Kind.PONG) return body.byteLength < PONG_SIZE ? undefined : pong(body);
  try {
    return { ...JSON.parse(new TextDecoder().decode(body)), kind };
  } catch {
    return undefined;
  }
}

function ping({ sent, epoch, echo, lease, pledge = 0, wait = 0, bond = 0 }) {
  const all = [sent, epoch, echo, lease, pledge, wait, bond];
  return words(...all.slice(0, Math.max(PING_WORDS, all.findLastIndex(Boolean) + 1)));
}

function pong(body) {
  return {
    kind: Kind.PONG,
    sent: body.getUint32(0),
    epoch: body.getUint32(4),
    echo: body.getUint32(8),
    clock: body.getUint8(16) ? body.getUint32(12) : undefined,
    layer: body.getInt8(17),
    why: body.getUint8(18),
    cutOff: Boolean(body.getUint8(19)),
    ...(body.byteLength >= PONG_SIZE + 4 && { bond: body.getUint32(PONG_SIZE) }),
  };
}

function words(...values) {
  const view = new DataView(new ArrayBuffer(4 * values.length));
  values.forEach((value, i) => view.setUint32(4 * i, value));
  return new Uint8Array(view.buffer);
}
