// The inside of <steadycast-player>.

export const icon = (path) => `<svg viewBox="0 0 24 24" aria-hidden="true"><path d="${path}"/></svg>`;

export const MARKUP = `
<div id="frame" tabindex="-1">
  <div id="picture"></div>
  <div id="stopped" role="status"><b id="headline"></b><span id="cause"></span><progress id="progress" hidden></progress><button id="offer" hidden></button><button id="always" hidden>Do so whenever there is no live picture</button></div>
  <div id="top">
    <span id="badge"></span><span id="name"></span><span id="publisher" title="The publisher"></span><span id="figures"></span><span id="notice" role="status"></span>
  </div>
  <div id="signs" aria-hidden="true"></div>
  <div id="bottom">
    <span id="reduced" role="status"></span>
    <button id="delay" hidden></button>
    <button id="quality" title="Limit the quality, on a metered connection (Q)"></button>
    <button id="save" title="Save a sharp still (S)" aria-label="Save a still">${icon('M3 8h4l2-3h6l2 3h4v11H3zM12 16.5a3.5 3.5 0 1 0 0-7 3.5 3.5 0 0 0 0 7')}</button>
    <button id="full" title="Full screen (F)" aria-label="Full screen">${icon('M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5')}</button>
  </div>
  <slot name="over"></slot>
</div>`;

export const STYLE = `
:host { display: block; position: relative; aspect-ratio: 16 / 9; overflow: hidden; border-radius: 10px; background: #000; }
#frame { position: absolute; inset: 0; container-type: inline-size; color: #fff; font: 13px/1.3 system-ui, sans-serif; font-variant-numeric: tabular-nums; }
#picture, #picture > *, #preview, #stopped { position: absolute; inset: 0; width: 100%; height: 100%; box-sizing: border-box; object-fit: contain; }

/* No transition: an old frame must never look live. */
#frame:not(.live, .near, .unchecked, .streaming, .recording, .delayed) #picture { filter: grayscale(1) brightness(.45); }
#frame:is([class=""], .preview) #picture { opacity: 0; }
#preview { filter: grayscale(1) brightness(.7); }
.preview #stopped { text-shadow: 0 0 4px #000, 0 0 8px #000; }
#stopped { display: grid; place-content: center; gap: 4px; padding: 0 8%; text-align: center; }
#stopped b { font-size: clamp(13px, 2.6cqw, 24px); }
#cause { color: #d5dbe3; font-size: clamp(12px, 1.7cqw, 15px); }
#progress { justify-self: center; width: min(240px, 60cqw); margin-top: 6px; accent-color: #4cc2ff; }
:is(.live, .near, .unchecked, .streaming, .recording, .delayed) #stopped { visibility: hidden; }
:is(.stale, .preview) #stopped { border: 3px solid #ff6b6b; border-radius: 10px; }

#top, #bottom { position: absolute; inset-inline: 0; display: flex; align-items: center; gap: 6px; padding: clamp(6px, 1.2cqw, 12px); }
#bottom { bottom: 0; justify-content: end; }
#top > *, #bottom > * { padding: 5px 9px; border: 0; border-radius: 6px; background: #0d1117c4; color: inherit; font: inherit; }
#top > * { white-space: nowrap; }
#frame span:empty { display: none; }
#badge, #signs > * { z-index: 1; } /* in a narrow player a caption may reach them */
#badge { font-size: 12px; font-weight: 700; letter-spacing: .02em; line-height: 17px; }
.live #badge { background: #3fcf8e; color: #06210f; }
:is(.near, .unchecked) #badge { background: #ffd58a; color: #2b1d00; }
:is(.streaming, .recording) #badge { background: #d5dbe3; color: #0d1117; }
.delayed #badge { background: #ff9f43; color: #2b1400; }
.delayed::after { content: ''; position: absolute; inset: 0; border: 3px solid #ff9f43; border-radius: 10px; pointer-events: none; }
#offer, #always { justify-self: center; z-index: 1; margin-top: 4px; padding: 7px 12px; border: 0; border-radius: 6px; background: #ff9f43; color: #2b1400; font: inherit; font-weight: 600; cursor: pointer; pointer-events: auto; }
#always { border: 1px solid #ff9f43; background: #0d1117c4; color: #ffd58a; font-weight: 400; }
.near #badge { animation: wait .15s; } /* a picture passes through this state as it starts */
@keyframes wait { from, to { visibility: hidden; } }
:is(.stale, .preview) #badge { background: #ff6b6b; color: #2b0505; }
#signs > * { position: absolute; top: clamp(6px, 1.2cqw, 12px); left: clamp(6px, 1.2cqw, 12px); width: 96px; height: 27px; pointer-events: none; }
#frame:not(.live) .near-sign, #frame:not(.live, .near) .unproved-sign, #frame:not(.live, .near, .streaming, .recording, .delayed) .stale-sign { opacity: 0; }
#signs > .doubt-sign { width: 140px; border-radius: 6px; background: #ff6b6b; color: #2b0505; font-size: 12px; font-weight: 700; line-height: 27px; text-align: center; }
#frame:not(.unchecked) .doubt-sign { visibility: hidden; }
/* Names differ at their ends, so it is the start that is cut. */
#name { overflow: hidden; font-weight: 600; text-overflow: ellipsis; direction: rtl; }
#name::before, #name::after { content: '\\200e'; }
#publisher { flex-shrink: 1000; overflow: hidden; text-overflow: ellipsis; }
#figures { margin-left: auto; }
#top #notice { position: absolute; top: 100%; max-width: 85%; background: #ffd58a; color: #2b1d00; white-space: normal; overflow-wrap: anywhere; }
#bottom #reduced { margin-right: auto; color: #ffd58a; }
#bottom button { flex: none; height: 32px; cursor: pointer; }
#bottom button:hover { background: #2b3441; }
button:disabled { opacity: .4; }
#frame { outline: none; }
button:focus-visible { outline: 2px solid #4cc2ff; }
svg { display: block; width: 18px; fill: none; stroke: currentColor; stroke-width: 1.8; stroke-linejoin: round; stroke-linecap: round; }
:host([thumbnail]) :is(#bottom, #figures, #publisher, #offer, #always) { display: none; }
:host([thumbnail]) #top #notice { overflow: hidden; white-space: nowrap; text-overflow: ellipsis; }
@container (max-width: 480px) { #top, #bottom { gap: 3px; font-size: 12px; } #top > *, #bottom > * { padding-inline: 6px; } #badge { letter-spacing: 0; line-height: 15px; } #publisher { display: none; } }
@container (max-width: 480px) { #bottom { flex-wrap: wrap; } #bottom #reduced { position: absolute; bottom: 100%; left: 6px; max-width: 85%; } }
@container (max-width: 480px) { :is(.live, .near, .streaming, .recording) #delay { display: none; } } /* a second row of buttons would cover half of the picture */
@container (max-width: 290px) { #frame:not(.held) :is(#figures, #reduced, #full, #always) { display: none; } #offer { margin: 0; padding: 4px 6px; font-size: 12px; } #stopped:has(#offer:not([hidden])) { place-content: start center; padding-top: 32px; } #stopped:has(#offer:not([hidden])) > :is(b, #cause) { display: none; } } /* a tile of an even grid */
@container (max-width: 240px) { #cause { display: -webkit-box; overflow: hidden; -webkit-box-orient: vertical; -webkit-line-clamp: 2; line-height: 13px; } #stopped { gap: 0; padding: 28px 6px 2px; } #stopped b { font-size: 12px; } :host([thumbnail]) #stopped { padding-right: 32px; } #top > * { padding: 3px 5px; } }
#bottom button > svg { margin: auto; }
@media (pointer: coarse) { #bottom button { height: 40px; min-width: min(40px, 11.5cqw); } }`;
