import { Kind } from './control.js';

/**
 * Moves a viewer from a relay that is leaving to its standby, between two
 * frames. The standby is asked first, and the old relay only once the standby
 * has the camera. The two then agree on the frame.
 */
export class Handover {
  #from;
  #ticket;
  #accepted = false;

  constructor(from, line, grant, random) {
    this.#from = from;
    this.line = line;
    this.grant = grant;
    this.#ticket = 1 + Math.floor(random() * (2 ** 32 - 1));
  }

  hear({ ticket }) {
    this.#accepted ||= ticket === this.#ticket;
  }

  /** Says it all again, since any message may be lost. */
  repeat(proof, layer) {
    const { line, grant } = this;
    const message = { ticket: this.#ticket, to: line.relay, layer, epoch: grant.epoch, echo: line.pong.sent, lease_ms: grant.lease };
    line.send(Kind.PROOF, proof);
    line.send(Kind.HANDOVER, message);
    if (this.#accepted) this.#from.send(Kind.HANDOVER, message);
  }
}
