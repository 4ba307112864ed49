// @ts-check
// The phone's own camera, published by WHIP. A browser tells of a dead relay only after many seconds, so this listens for its silence.

import { Rota } from '../inspect/rota.js';
import { renewals, token } from '../page.js';
import { fetchWithToken, hangUp, renew, sessionAt } from '../player/http.js';
import { plainly } from '../player/tokenwords.js';

const WANTED = { video: { facingMode: 'environment', width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30 } } };
const LAYERS = [{ rid: 'q', scaleResolutionDownBy: 4, maxBitrate: 300e3 }, { rid: 'h', scaleResolutionDownBy: 2, maxBitrate: 1200e3 }, { rid: 'f', maxBitrate: 3500e3 }];
const PATIENCE = 4000; // for an answer, and again for the connection
// A relay reports on what it gets many times a second.
const [LOOK_EVERY, MOST_SILENT_LOOKS] = [250, 6];
const UNRECORDED = 'It is not recorded.';

/**
 * Promises how much a connection has sent and heard.
 * @param {RTCPeerConnection} connection
 */
async function trafficOf(connection) {
  const traffic = { sent: 0, heard: 0 };
  (await connection.getStats()).forEach(({ type, bytesSent = 0, bytesReceived = 0, responsesReceived = 0 }) => {
    if (type === 'outbound-rtp') traffic.sent += bytesSent;
    if (type === 'candidate-pair') traffic.heard += bytesReceived + responsesReceived;
  });
  return traffic;
}

export class OwnCamera {
  #name;
  #parts;
  #rota = new Rota();
  /** @type {AbortController | undefined} */
  #running;

  /**
   * @param {string} name
   * @param {Record<string, HTMLElement>} parts
   */
  constructor(name, parts) {
    this.#name = name;
    this.#parts = parts;
  }

  offer() {
    this.#parts.own.hidden = false;
    this.#parts.publish.onclick = () => (this.#running ? this.#running.abort() : this.#run());
    this.#say(`This phone’s camera can be shown live, as ${this.#name}. ${UNRECORDED}`);
  }

  /** @param {string} textContent */
  #say(textContent, className = 'faint') {
    if (this.#parts.sending.textContent !== textContent) Object.assign(this.#parts.sending, { textContent, className });
    this.#parts.publish.textContent = this.#running ? 'Stop' : 'Start';
  }

  async #run() {
    const { signal } = this.#running = new AbortController();
    const preview = /** @type {HTMLVideoElement} */ (this.#parts.preview);
    let [track, failure] = [/** @type {MediaStreamTrack | undefined} */ (undefined), ''];
    try {
      this.#say(`Asking for the camera. ${UNRECORDED}`);
      if (!navigator.mediaDevices) throw new Error('a browser gives it only to a page on HTTPS');
      const stream = await navigator.mediaDevices.getUserMedia(WANTED);
      [track] = stream.getVideoTracks();
      Object.assign(preview, { srcObject: stream, hidden: false });
      await this.#keepPublishing(track, signal);
    } catch (error) {
      failure = /** @type {Error} */ (error).message;
    }
    track?.stop();
    Object.assign(preview, { srcObject: null, hidden: true });
    this.#running = undefined;
    if (failure) this.#say(`This phone’s camera is not being sent: ${failure}.`, 'bad');
    else this.offer();
  }

  /**
   * @param {MediaStreamTrack} track
   * @param {AbortSignal} signal
   */
  async #keepPublishing(track, signal) {
    for (let trouble = ''; !signal.aborted;) {
      if (track.readyState === 'ended') throw new Error('the phone has taken it away');
      this.#say(`Connecting as ${this.#name}. ${trouble} ${UNRECORDED}`, 'fair');
      const [relay, connection] = [this.#rota.pick(), new RTCPeerConnection({ bundlePolicy: 'max-bundle' })];
      trouble = await this.#publish(relay, connection, track, signal).then(() => '', ({ cause }) => (cause ? `${plainly(cause).replace(/\.$/, '')}.` : ''));
      connection.close();
      if (!signal.aborted) await this.#rota.fail(relay);
    }
  }

  /**
   * Settles when one session has ended.
   * @param {string} relay
   * @param {RTCPeerConnection} connection
   * @param {MediaStreamTrack} track
   * @param {AbortSignal} signal
   */
  async #publish(relay, connection, track, signal) {
    connection.addTransceiver(track, { direction: 'sendonly', sendEncodings: LAYERS });
    await connection.setLocalDescription();
    const [url, offered] = [`${relay}/whip/${this.#name}?insist=1`, token];
    const response = await fetchWithToken(url, offered, {
      method: 'POST', body: connection.localDescription?.sdp, headers: { 'Content-Type': 'application/sdp' }, signal: AbortSignal.any([signal, AbortSignal.timeout(PATIENCE)]),
    });
    if (!response.ok) throw new Error('refused', { cause: (await response.json()).error });
    const session = sessionAt(response.headers.get('Location'), url);
    const renewSession = () => {
      const next = token;
      renew(session, next, () => next === token && connection.signalingState !== 'closed');
    };
    renewals.addEventListener('change', renewSession);
    if (offered !== token) renewSession();
    try {
      await connection.setRemoteDescription({ type: 'answer', sdp: await response.text() });
      await this.#watchOver(connection, track, signal);
    } finally {
      renewals.removeEventListener('change', renewSession);
      hangUp(session);
    }
  }

  /**
   * Returns when the relay has gone, or the camera is stopped.
   * @param {RTCPeerConnection} connection
   * @param {MediaStreamTrack} track
   * @param {AbortSignal} signal
   */
  async #watchOver(connection, track, signal) {
    const began = performance.now();
    for (let [last, silentLooks] = [{ sent: 0, heard: 0 }, 0]; !signal.aborted && track.readyState === 'live' && silentLooks < MOST_SILENT_LOOKS;) {
      await new Promise((resolve) => { setTimeout(resolve, LOOK_EVERY); });
      const [traffic, connected] = [await trafficOf(connection), connection.connectionState === 'connected'];
      if (!connected && (last.sent || performance.now() - began > PATIENCE)) return;
      silentLooks = traffic.heard > last.heard ? 0 : silentLooks + Number(traffic.sent > last.sent);
      if (connected && track.muted) this.#say(`The phone has paused its camera. ${UNRECORDED}`, 'fair');
      else if (connected && traffic.sent > last.sent && !silentLooks) this.#say(`Sending as ${this.#name}. ${UNRECORDED}`, 'good');
      last = traffic;
    }
  }
}
