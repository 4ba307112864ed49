import { decode, encode } from './control.js';

// A handshake that takes longer has failed, though the browser would wait on.
const PATIENCE = 10_000;
const DENIALS = [400, 401, 403, 413, 415];
const UNREACHABLE = 'No relay can be reached. Still trying.';
const BLOCKED = 'A relay answered, but no video connection could be made. A firewall may be in the way.';

// Chromium makes no connection while 500 await collection, and is in no hurry to collect what
// seems so small. Without a weight, a page that redials through a long outage never connects again.
const weighted = (connection) => Object.assign(connection, { weight: new ArrayBuffer(4 << 20) });

/** One WHEP session: the offer, the connection and its control channel. It decides nothing. */
export class Session {
  #connection = weighted(new RTCPeerConnection({ bundlePolicy: 'max-bundle' }));
  #channel = this.#connection.createDataChannel('control', { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
  #offering = new AbortController();
  #timer;
  #resource;

  /**
   * `transform` stands before the decoder. Either onOpen or onEnd follows, and
   * onEnd is given `{detail, denied, elsewhere, relay}`. After close, nothing is called.
   */
  constructor({ url, token, transform, onOpen, onMessage, onEnd }) {
    const { receiver } = this.#connection.addTransceiver('video', { direction: 'recvonly' });
    receiver.transform = transform; // now: after an await, Chromium would silently bypass it
    this.track = receiver.track;

    const whileOpen = (handler) => (event) => this.#offering.signal.aborted || handler(event);
    const end = whileOpen(onEnd);
    this.#timer = setTimeout(() => end({ detail: this.#resource ? BLOCKED : UNREACHABLE }), PATIENCE);
    this.#channel.binaryType = 'arraybuffer';
    this.#channel.onopen = whileOpen(() => {
      clearTimeout(this.#timer);
      onOpen();
    });
    this.#channel.onmessage = whileOpen(({ data }) => {
      const message = decode(data);
      if (message) onMessage(message);
    });
    this.#channel.onclose = () => end({});
    this.#connection.onconnectionstatechange = () => this.#connection.connectionState === 'failed' && end({ detail: BLOCKED });
    this.#offer(url, token).then((refusal) => refusal && end(refusal), () => end({ detail: UNREACHABLE }));
  }

  // The relay is ICE-lite and learns our address from our checks, so the offer
  // need not wait for candidates.
  async #offer(url, token) {
    await this.#connection.setLocalDescription();
    const response = await fetch(url, {
      method: 'POST',
      headers: { 'Content-Type': 'application/sdp', ...bearer(token) },
      body: this.#connection.localDescription.sdp,
      signal: this.#offering.signal,
    });
    if (!response.ok) {
      const { error, relay } = await response.json();
      return { detail: sentence(error), relay, elsewhere: response.status === 421, denied: DENIALS.includes(response.status) };
    }
    this.#resource = new URL(response.headers.get('Location'), url);
    await this.#connection.setRemoteDescription({ type: 'answer', sdp: await response.text() });
    return undefined;
  }

  send(message) {
    // A Ping that waited in a buffer would only mislead.
    if (this.#channel.readyState === 'open' && this.#channel.bufferedAmount < 2000) this.#channel.send(encode(message));
  }

  /** Gives the relay a new token, before the old one expires. */
  renew(token) {
    this.#tell({ method: 'PATCH', headers: bearer(token) });
  }

  getStats() {
    return this.#connection.getStats();
  }

  close() {
    clearTimeout(this.#timer);
    this.#offering.abort();
    // Closing a connection tells the relay, if there is one yet.
    if (['new', 'connecting'].includes(this.#connection.connectionState)) this.#tell({ method: 'DELETE' });
    this.#connection.close();
  }

  // A relay that does not hear this ends the session by itself.
  #tell(request) {
    if (this.#resource) fetch(this.#resource, { ...request, signal: AbortSignal.timeout(2000) }).catch(() => {});
  }
}

const bearer = (token) => (token ? { Authorization: `Bearer ${token}` } : {});
const sentence = (words) => `${words[0].toUpperCase()}${words.slice(1)}.`;
