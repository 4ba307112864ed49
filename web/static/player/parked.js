// @ts-check
// The worker's side of a connection that the page dials while the module is still on its way. It keeps what arrives until a player takes it.

/** @typedef {{adopt: (what: {connection: number, channel: RTCDataChannel}) => void, stepped: (what: {connection: number, step: string}) => void, receive: (connection: number, datagram: ArrayBuffer, arrived?: number) => void}} Taker */

export class Parked {
  #channel;
  /** @type {[ArrayBuffer, number | undefined] | undefined} */
  #newest;
  /** @type {((datagram: ArrayBuffer, arrived?: number) => void) | undefined} */
  #pass;

  /** @param {RTCDataChannel} channel */
  constructor(channel) {
    this.#channel = channel;
  }

  /**
   * @param {ArrayBuffer} datagram
   * @param {number} [arrived]
   */
  receive(datagram, arrived) {
    if (this.#pass) this.#pass(datagram, arrived);
    else this.#newest = [datagram, arrived ?? performance.now()]; // a relay only greets, until it is answered
  }

  /**
   * @param {() => Taker | undefined} player
   * @param {number} connection
   */
  handTo(player, connection) {
    this.#pass = (datagram, arrived) => player()?.receive(connection, datagram, arrived);
    player()?.adopt({ connection, channel: this.#channel });
    if (this.#newest) this.#pass(...this.#newest);
    if (this.#channel.readyState === 'open') player()?.stepped({ connection, step: 'ready' });
  }
}
