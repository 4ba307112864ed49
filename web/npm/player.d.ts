/** What an age or a time is measured from. Only `capture` is ever live. */
export type Basis = 'capture' | 'arrival' | 'recorded';

/** What was known of a camera when it took a frame, such as its position. */
export interface Telemetry {
  /** They are the publisher's, so show them as text. */
  values: Record<string, number | string | boolean>;
  /** How many milliseconds before the frame they were measured. */
  age: number;
  /** They are too old to describe the frame. */
  stale: boolean;
  /** Some were matched with the frame only by when they came, so they lead it by any delay of the camera's that is not known. */
  byArrival: boolean;
}

/** A frame that has just been drawn. */
export interface Frame {
  /** Milliseconds since its basis, at most. */
  age: number;
  basis: Basis;
  /** The name in its publisher's token. Empty while that is not known. */
  publisher: string;
  /** Changes with each new stream. 0 while it is not known. */
  run: number;
  /** It is of a delayed picture, and never live. */
  delayed: boolean;
  telemetry?: Telemetry;
}

/** A frame that is held on the screen. */
export interface HeldFrame extends Omit<Frame, 'age'> {
  /** Milliseconds since 1970, of its basis. */
  time: number;
  /** Its stream's 90 kHz clock at capture. With `run`, it names the frame on any layer or relay. */
  timestamp: number;
  width: number;
  height: number;
  layer: number;
  codec: string;
  /** Its place among the `count` frames that are held, from 0. */
  index: number;
  count: number;
  /** Milliseconds since the frame before, if any is missing between them, or else 0. */
  gap: number;
}

/** The relay's view of the link. Rates are bits a second. */
export interface Report {
  layer: number;
  why: number;
  capacity: number;
  target: number;
  trend_ms: number;
  threshold_ms: number;
  queue_ms: number;
  rtt_ms: number;
  loss: number;
}

/** How watching is going. What is not known yet is absent. */
export interface State extends Partial<Frame> {
  /** The picture is proved to be under 400 ms from capture. */
  live: boolean;
  /** The picture plays, whether or not it is live. */
  moving: boolean;
  /** It keeps within 400 ms of its basis. */
  timely?: boolean;
  /** A second publisher, `rival`, is sending under the camera's name. */
  contested?: boolean;
  rival?: string;
  height?: number;
  layer?: number;
  codec?: string;
  /** Why no higher layer is sent, as a number of the protocol's. */
  why?: number;
  carrier?: string;
  relay?: string;
  standby?: string;
  failovers?: number;
  /** A relay's refusal, in words that are fit to show. */
  refusal?: string;
  /** Present if the element has the attribute `reports`. */
  report?: Report;
  held?: HeldFrame;
  /** While a frame is held, the state of the video that goes on. */
  beneath?: State;
}

/** A magnification, around a point from 0 to 1 across and down. */
export interface View {
  scale: number;
  x: number;
  y: number;
}

export interface SharpStillOptions {
  /** The finest picture, however long it takes. */
  best?: boolean;
  signal?: AbortSignal;
  onProgress?: (bytes: number, total: number) => void;
}

export interface SharpStill {
  /** A PNG. */
  file: File;
  width: number;
  height: number;
  run: number;
  timestamp: number;
  /** 0 for the very frame on the screen, and otherwise how many milliseconds later it is. */
  offset: number;
  /** What it was made of. It is `screen` if nothing sharper is kept. */
  of: string;
  telemetry?: Telemetry;
}

export interface SteadycastPlayerEventMap extends HTMLElementEventMap {
  live: Event;
  streaming: Event;
  recording: Event;
  delayed: Event;
  /** The picture is live no longer, or has ceased to move. */
  stopped: Event;
  frame: CustomEvent<Frame>;
  /** The frame just drawn is of another run than the last. */
  publisher: CustomEvent<Frame>;
  held: CustomEvent<HeldFrame>;
  resumed: Event;
}

/** The element's attributes. */
export interface PlayerAttributes {
  camera?: string;
  /** Set a new one before the old expires, and the picture goes on unbroken. */
  token?: string;
  /** Addresses, with spaces between. They are sent the token, so never take them from a link. */
  relays?: string;
  /** The highest layer wanted: 0, 1 or 2. */
  'max-layer'?: number | `${number}`;
  /** Asks for a delayed picture, up to so many milliseconds old. The relay must allow it. */
  delay?: number | `${number}`;
  /** The same, but only while no live picture can be had. Set it only if the inspector has agreed. */
  'auto-delay'?: number | `${number}`;
  /** Gives the inspector buttons that set `delay` or `auto-delay` to this, and back. */
  'offer-delay'?: number | `${number}`;
  /** The base layer, and no buttons. */
  thumbnail?: boolean | '';
  /** Shares the link with the page's other players that have this: the one that is no thumbnail comes first. */
  wall?: boolean | '';
  /** No video. Its value is shown as the reason. */
  paused?: string;
  /** Fills `state.report`, four times a second. */
  reports?: boolean | '';
}

/** `<steadycast-player>`: one camera, live, or plainly marked as not. Importing this module defines it. */
export class SteadycastPlayer extends HTMLElement {
  camera: string;
  token: string;
  relays: string;
  maxLayer: number;
  delay: number;
  autoDelay: number;
  readonly state: State;

  /** Holds the frame on the screen. Like `step` and `skip`, it gives `undefined` if the hold ends first, and rejects if there is no picture. */
  hold(): Promise<HeldFrame | undefined>;
  /** Holds the frame so many later, or earlier if that is negative. */
  step(frames: number): Promise<HeldFrame | undefined>;
  skip(milliseconds: number): Promise<HeldFrame | undefined>;
  /** Returns to the moving picture. */
  resume(): void;
  /** What is left out stays. */
  zoom(view?: Partial<View>): Promise<View>;
  /** The frame on the screen, as a PNG. */
  still(): Promise<File>;
  /** The same frame at the source's size. */
  sharpStill(options?: SharpStillOptions): Promise<SharpStill>;
  /** The browser's own statistics for the WebRTC connection in use, if there is one. */
  getStats(): Promise<RTCStatsReport> | undefined;
  /** Does what a key does, and reports whether it does anything. */
  press(key: string, how?: { shiftKey?: boolean; repeat?: boolean }): boolean;

  addEventListener<K extends keyof SteadycastPlayerEventMap>(type: K, listener: (this: SteadycastPlayer, event: SteadycastPlayerEventMap[K]) => unknown, options?: boolean | AddEventListenerOptions): void;
  addEventListener(type: string, listener: EventListenerOrEventListenerObject, options?: boolean | AddEventListenerOptions): void;
  removeEventListener<K extends keyof SteadycastPlayerEventMap>(type: K, listener: (this: SteadycastPlayer, event: SteadycastPlayerEventMap[K]) => unknown, options?: boolean | EventListenerOptions): void;
  removeEventListener(type: string, listener: EventListenerOrEventListenerObject, options?: boolean | EventListenerOptions): void;
}

declare global {
  interface HTMLElementTagNameMap {
    'steadycast-player': SteadycastPlayer;
  }
}
