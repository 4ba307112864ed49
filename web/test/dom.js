// As much of a browser's document as the pages' logic needs, so that it can be tested without a browser.

class Element extends EventTarget {
  children = [];
  attributes = new Map();
  hidden = false;
  style = {};
  #parent;

  constructor(tag) {
    super();
    this.tag = tag;
  }

  get textContent() { return this.children.map((child) => child.textContent ?? child).join(''); }
  set textContent(text) { this.children = text ? [text] : []; }

  /** What can be read of it, with a line for each element. */
  get innerText() {
    return this.hidden ? '' : this.children.map((child) => (child instanceof Element ? `${child.innerText}\n` : child)).join('').replace(/\n+/g, '\n').trim();
  }

  #insert(at, nodes) {
    for (const node of nodes.filter((one) => one instanceof Element)) {
      node.remove();
      node.#parent = this;
    }
    this.children.splice(at, 0, ...nodes);
  }

  append(...nodes) { this.#insert(this.children.length, nodes); }
  prepend(...nodes) { this.#insert(0, nodes); }
  after(...nodes) { this.#parent.#insert(this.#parent.children.indexOf(this) + 1, nodes); }
  remove() { if (this.#parent) this.#parent.children = this.#parent.children.filter((child) => child !== this); }

  replaceChildren(...nodes) {
    this.children = [];
    this.append(...nodes);
  }

  setAttribute(name, value) { this.attributes.set(name, value); }
  removeAttribute(name) { this.attributes.delete(name); }
  toggleAttribute(name, on) { this.attributes[on ? 'set' : 'delete'](name, ''); }
  focus() {}
  getContext() { return { fillRect() {}, drawImage() {}, fillText() {} }; }
  toBlob(take) { take(new Blob()); }

  click() {
    if (this.download) downloads.push(this.download);
    this.onclick?.({ button: 0 });
  }
}

/** The names of the files that have been saved. */
export const downloads = [];

/** Returns a page's or a player's parts by their ids. Each is made when it is first named. */
export const newParts = () => new Proxy({}, { get: (parts, id) => (parts[id] ??= new Element('div')) });

/** Reports whether the browser would ask before it left the page. */
export const asksBeforeLeaving = () => !globalThis.dispatchEvent(new Event('beforeunload', { cancelable: true }));

const window = new EventTarget();
const { setTimeout } = globalThis;
Object.assign(globalThis, {
  location: new URL('https://one.example/'),
  history: { replaceState() {} },
  isSecureContext: true,
  document: Object.assign(new EventTarget(), { body: new Element('body'), adoptedStyleSheets: [], createElement: (tag) => new Element(tag) }),
  CSSStyleSheet: class { replaceSync() {} },
  addEventListener: window.addEventListener.bind(window),
  removeEventListener: window.removeEventListener.bind(window),
  dispatchEvent: window.dispatchEvent.bind(window),
  // Rests and retries are hurried, and nothing that is seconds away keeps a test from ending.
  setTimeout: (action, time = 0) => (time > 5000 ? setTimeout(action, time).unref() : setTimeout(action, time / 50)),
});
