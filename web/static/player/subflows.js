// @ts-check
// The further WebSockets of one session, over which a relay spreads the video where the path loses packets.

// Firefox allows 200 WebSockets in all, and a failover must still find one.
const MOST_IN_ALL = 64;

// A NAT may drop a subflow and tell nobody. So reports go only on one that has brought something within
// HEARD_LATELY, and one that has been silent for REPLACE_AFTER is replaced when the relay asks for more.
const [HEARD_LATELY, REPLACE_AFTER] = [500, 5000]; // ms

let inAll = 0;

/** The subflows of one session. The Go viewer says how many to keep. */
export class Subflows {
  /** @type {WebSocket[]} those that the relay has taken, in the order of their turns */
  #open = [];
  /** @type {WebSocket | undefined} */
  #dialling;
  /** @type {WeakMap<WebSocket, number>} */
  #heard = new WeakMap();
  /** @type {WeakSet<WebSocket>} */
  #outdated = new WeakSet();
  #wanted = 0;
  #dial;
  #receive;

  /**
   * @param {() => WebSocket} dial opens a WebSocket at the session's URL
   * @param {(datagram: ArrayBuffer) => void} receive
   */
  constructor(dial, receive) {
    this.#dial = dial;
    this.#receive = receive;
  }

  /**
   * Opens or closes some until there are so many. A browser opens one at a time to each relay anyway, and a failure
   * ends the dialling until the next call.
   * @param {number} count
   */
  keep(count) {
    this.#wanted = count;
    for (const socket of this.#open.filter((open) => this.#silence(open) > REPLACE_AFTER)) this.#drop(socket);
    this.#tend();
  }

  /** Replaces each, since it ends with the token that opened it. They go one at a time, so that the others carry the video. */
  replace() {
    this.#outdated = new WeakSet(this.#open);
    if (this.#dialling) this.#outdated.add(this.#dialling);
    this.#tend();
  }

  /** @param {WebSocket} socket */
  #silence(socket) {
    return performance.now() - (this.#heard.get(socket) ?? 0);
  }

  #tend() {
    const count = this.#wanted;
    for (const socket of this.#open.slice(count)) this.#drop(socket);
    const outdated = this.#open.find((socket) => this.#outdated.has(socket));
    if (outdated && (this.#open.length >= count || !this.#dialling && inAll >= MOST_IN_ALL)) this.#drop(outdated);
    if (this.#open.length >= count) {
      if (this.#dialling) this.#drop(this.#dialling);
    } else if (!this.#dialling && inAll < MOST_IN_ALL) {
      this.#dialNext();
    }
  }

  /** @returns {WebSocket | undefined} the one whose turn it is */
  next() {
    const socket = this.#open.find((open) => this.#silence(open) < HEARD_LATELY);
    if (socket) this.#open = [...this.#open.filter((other) => other !== socket), socket];
    return socket;
  }

  #dialNext() {
    const socket = this.#dial();
    this.#dialling = socket;
    inAll++;
    socket.binaryType = 'arraybuffer';
    socket.onclose = () => this.#drop(socket);
    socket.onmessage = ({ data }) => {
      this.#heard.set(socket, performance.now());
      if (typeof data !== 'string') {
        this.#receive(data);
      } else if (socket === this.#dialling && JSON.parse(data).status === 201) {
        this.#dialling = undefined;
        this.#open.push(socket);
        this.#tend();
      } else {
        this.#drop(socket);
      }
    };
  }

  /** @param {WebSocket} socket */
  #drop(socket) {
    if (socket === this.#dialling) this.#dialling = undefined;
    this.#open = this.#open.filter((other) => other !== socket);
    inAll--;
    socket.onclose = socket.onmessage = null;
    socket.close();
  }
}
