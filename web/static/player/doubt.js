// A plain picture has no worker, and a busy page cannot see it stop. The compositor still runs animations
// then. So this sign is always about to appear, and the page puts that off for as long as frames come.

// A page that is free marks a stop itself within this, and so hides the sign.
const GRACE = 25;
const LONGEST_DELAY = 2000;

/** A sign that covers the badge when the page has not looked at the picture in time. */
export class Doubt {
  element = Object.assign(document.createElement('span'), { className: 'doubt-sign', textContent: 'MAY HAVE STOPPED' });
  #animation = this.element.animate({ opacity: [0, 1] }, { duration: LONGEST_DELAY, easing: 'step-end', fill: 'both' });

  /** Has it appear just after a time, unless that is put off again. */
  putOff(until) {
    this.#animation.startTime = until + GRACE - LONGEST_DELAY;
  }

  close() {
    this.#animation.cancel();
  }
}
