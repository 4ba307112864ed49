// What the browser tests put into a page, to watch it from outside the player.

globalThis.players = () => [...document.querySelectorAll('steadycast-player')];
globalThis.part = (id, player = players()[0]) => player.shadowRoot.getElementById(id);

/** The height of a player's picture, while it is marked as live. */
globalThis.liveHeight = (player = players()[0]) => player && part('badge', player).textContent === 'LIVE' && part('picture', player).firstChild.height;

/** The same while it moves, for a test in which a busy machine may make it too old to be proved live. */
globalThis.movingHeight = (player = players()[0]) => player && ['LIVE', 'NEAR LIVE', 'STREAMING'].includes(part('badge', player).textContent) && part('picture', player).firstChild.height;

// The player's worker is given a listener that runs what inWorker sends it.
{
  const probe = new BroadcastChannel('probe');
  const listener = `{ const probe = new BroadcastChannel('probe'); probe.onmessage = async ({ data }) => probe.postMessage(await (0, eval)(data)); }`;
  globalThis.Worker = class extends Worker {
    constructor(url, options) {
      super(URL.createObjectURL(new Blob([`import ${JSON.stringify(url)}; ${listener}`], { type: 'text/javascript' })), options);
    }
  };
  globalThis.inWorker = (action) => new Promise((resolve) => {
    probe.onmessage = ({ data }) => resolve(data);
    probe.postMessage(`(${action})()`);
  });
}

globalThis.until = async (condition, patience) => {
  for (const end = performance.now() + patience; performance.now() < end;) {
    if (await condition()) return true;
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
  return false;
};

/** Starts a record of the frames that the first player shows, and of when it says that it has stopped. */
globalThis.startRecord = () => {
  const record = { heights: [], frames: 0, longestGap: 0, slowestMark: 0, marks: 0, unmarked: 0 };
  let last = performance.now();
  // A busy machine makes timers late, but keeps their order. So the promise is judged by a timer of
  // our own, unless the page has stalled: it then waits a moment for newer word from its worker.
  let [promise, beat, stalled] = [0, last, 0];
  const pulse = () => {
    const now = performance.now();
    if (now - beat > 30) stalled = now;
    beat = now;
  };
  setInterval(pulse, 10);
  const judge = () => {
    pulse();
    if (stalled < beat - 100 && movingHeight()) record.unmarked++;
  };
  const expectFrame = () => {
    clearTimeout(promise);
    promise = setTimeout(() => { promise = setTimeout(judge); }, 250);
  };
  expectFrame();
  players()[0].addEventListener('frame', ({ target: { state: { height } } }) => {
    if (height !== record.heights.at(-1)) record.heights.push(height);
    record.frames++;
    record.longestGap = Math.max(record.longestGap, performance.now() - last);
    last = performance.now();
    expectFrame();
  });
  players()[0].addEventListener('stopped', () => {
    record.marks += part('badge').textContent === 'NOT LIVE';
    record.slowestMark = Math.max(record.slowestMark, performance.now() - last);
  });
  globalThis.record = record;
};

/** What is to a stock encoder's picture as LIVE is to ours: it keeps the deadline by the relay's estimate. */
globalThis.streamsInTime = () => part('badge').textContent === 'STREAMING' && players()[0].state.timely;

/** Reports whether the first player comes to be LIVE, or to pass another test, for so many frames in a row. */
globalThis.liveFor = (frames, patience, holds = liveHeight) => {
  let run = 0;
  players()[0].addEventListener('frame', () => { run = holds() ? run + 1 : 0; });
  players()[0].addEventListener('stopped', () => { run = 0; });
  return until(() => run >= frames, patience);
};

/** At the next frame that may stand for long, gives the worker's wall clock an hour more, and reports whether it paints its sign within 150 ms. */
globalThis.markedOnWaking = () => inWorker(async () => {
  const pens = OffscreenCanvasRenderingContext2D.prototype;
  const [{ postMessage }, { now }, { fillText }] = [self, Date, pens];
  await new Promise((resolve) => {
    self.postMessage = (message, transfer) => {
      postMessage(message, transfer);
      if (message.movesFor > 300) resolve();
    };
  });
  let sign;
  pens.fillText = (words) => { sign = words; };
  Date.now = () => now() + 3600e3;
  await new Promise((resolve) => setTimeout(resolve, 150));
  [self.postMessage, Date.now, pens.fillText] = [postMessage, now, fillText];
  return sign === 'NOT LIVE';
});

/** Has the module draw one more frame and give it an hour, and take that back when a server answers. */
globalThis.standUntilAnswered = async (server) => {
  const meddle = async (source, url) => {
    const { prototype } = (await import(source)).Module;
    const { put } = prototype;
    const module = await new Promise((resolve) => {
      prototype.put = function (datagram) {
        resolve(this);
        return put.call(this, datagram);
      };
    });
    const { go } = module;
    let end;
    const draw = (...args) => {
      if (end || !go.draw(...args)) return false;
      end = performance.now() + 3600e3;
      fetch(url).then(() => { end = performance.now(); });
      return true;
    };
    module.go = { ...go, draw, movingUntil: (id) => end ?? go.movingUntil(id), liveUntil: (id) => end ?? go.liveUntil(id) };
  };
  const source = new URL('player/module.js', (await fetch('/static/player.js')).url);
  await inWorker(`() => (${meddle})('${source}', '${server}')`);
};

/** Blocks the page or the worker that calls it, as an alert would, until a server answers. */
globalThis.waitFor = (url) => {
  const request = new XMLHttpRequest();
  request.open('GET', url, false);
  request.send();
};

/** Makes a connection's offer as plain WHIP and WHEP clients do. */
globalThis.offer = async (connection, url, token) => {
  await connection.setLocalDescription();
  const headers = { 'Content-Type': 'application/sdp', Authorization: `Bearer ${token}` };
  const response = await fetch(url, { method: 'POST', headers, body: connection.localDescription.sdp });
  if (response.status !== 201) throw new Error(`${response.status} ${await response.text()}`);
  await connection.setRemoteDescription({ type: 'answer', sdp: await response.text() });
};

/** Watches over WHEP in a video element, as any web page could. */
globalThis.watch = (url, token) => {
  const connection = new RTCPeerConnection();
  const { track } = connection.addTransceiver('video', { direction: 'recvonly' }).receiver;
  document.body.append(Object.assign(document.createElement('video'), { srcObject: new MediaStream([track]), muted: true, autoplay: true, width: 320, connection }));
  return offer(connection, url, token);
};

/** Publishes a busy canvas in three layers over WHIP, as any web page could. */
globalThis.publish = async (url, token, mimeType, framesPerSecond = 30) => {
  const canvas = Object.assign(document.createElement('canvas'), { width: 1280, height: 720 });
  const pen = canvas.getContext('2d');
  setInterval(() => {
    for (let i = 0; i < 30; i++) {
      pen.fillStyle = `hsl(${360 * Math.random()} 40% 50%)`;
      pen.fillRect(1280 * Math.random(), 720 * Math.random(), 40, 40);
    }
  }, 1000 / framesPerSecond);
  const connection = new RTCPeerConnection();
  const transceiver = connection.addTransceiver(canvas.captureStream().getVideoTracks()[0], {
    direction: 'sendonly',
    sendEncodings: [['q', 4, 300e3], ['h', 2, 1200e3], ['f', 1, 3500e3]].map(([rid, scaleResolutionDownBy, maxBitrate]) => ({ rid, scaleResolutionDownBy, maxBitrate })),
  });
  transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter((codec) => [mimeType, 'video/rtx'].includes(codec.mimeType)));
  await transceiver.sender.setParameters({ ...transceiver.sender.getParameters(), degradationPreference: 'maintain-resolution' });
  await offer(connection, url, token);
  globalThis.publisher = connection;
};

/** Has the player tell its next relay that the top layer is proven, whatever is true, and counts the keyframes that it refuses. */
globalThis.overclaim = () => inWorker(() => {
  const [APP, PROOF] = [204, 4];
  const { send } = RTCDataChannel.prototype;
  globalThis.refusals = 0;
  RTCDataChannel.prototype.send = function (datagram) {
    const body = datagram[1] === APP && (datagram[0] & 0x1f) === PROOF ? new TextDecoder().decode(datagram.subarray(12)) : '';
    if (body.includes('refused')) globalThis.refusals++;
    else if (body) datagram.set(new TextEncoder().encode(body.replace(/"layer":\d/, '"layer":2')), 12);
    send.call(this, datagram);
  };
});

/** Counts the decoder's errors, and has any decoder that there is replaced by one that is watched. */
globalThis.watchDecoder = () => inWorker(() => {
  globalThis.decoded = { frames: 0, errors: 0 };
  const { decode } = VideoDecoder.prototype;
  globalThis.VideoDecoder = class extends VideoDecoder {
    watched = true;
    constructor({ output, error }) {
      super({ output: (image) => (decoded.frames++, decoded.times?.push(Date.now()), setTimeout(output, globalThis.decodeTime, image)), error: (e) => (decoded.errors++, error(e)) });
    }
  };
  Object.getPrototypeOf(VideoDecoder.prototype).decode = function (chunk) {
    return this.watched ? decode.call(this, chunk) : this.close();
  };
});

/** Keeps the main thread busy for a time, and counts the frames that the worker gets from a watched decoder meanwhile. */
globalThis.framesWhileBusy = async (time) => {
  await inWorker(() => { decoded.times = []; });
  const end = Date.now() + time;
  while (Date.now() < end);
  return (await inWorker(() => decoded.times)).filter((at) => end - time < at && at < end).length;
};

/** Draws frames of plain colours by the player's converter and by the browser, and returns the greatest difference. */
globalThis.worstConversion = async (colorSpace) => {
  const { converter } = await import('/static/player/painter.js');
  const pen = new OffscreenCanvas(6, 4).getContext('2d');
  const pixels = () => pen.getImageData(0, 0, 6, 4).data;
  let worst = 0;
  for (const [u, v] of [[128, 128], [90, 200], [180, 70], [80, 80], [170, 190]]) {
    const planes = new Uint8Array(36).map((_, i) => (i < 24 ? 16 + 9 * i : i < 30 ? u : v));
    const image = new VideoFrame(planes, { format: 'I420', codedWidth: 6, codedHeight: 4, timestamp: 0, colorSpace });
    (await converter(pen)(image))();
    const ours = pixels();
    pen.drawImage(image, 0, 0);
    worst = Math.max(worst, ...[...pixels()].map((value, i) => Math.abs(value - ours[i])));
    image.close();
  }
  return worst;
};

/** Reports whether any pixel of an image is not grey. */
globalThis.hasColour = (image) => {
  const pen = new OffscreenCanvas(image.width, image.height).getContext('2d');
  pen.drawImage(image, 0, 0);
  return pen.getImageData(0, 0, image.width, image.height).data.some((value, i, all) => i % 4 === 0 && Math.abs(value - all[i + 2]) > 16);
};

/** Waits for a plain picture to be marked, and returns how long it was seen to stand before that, less the page's own stalls.
 * If a busy machine made its last frames come like a slow camera's, it may stand longer, and nothing is claimed. */
globalThis.standsUnmarked = async () => {
  let [frames, stood, arrived, gaps] = [0, 0, NaN, ''];
  for (let last = performance.now(); part('badge').textContent !== 'NOT LIVE';) {
    const [now, count] = [performance.now(), part('picture').firstChild.getVideoPlaybackQuality().totalVideoFrames];
    if (count !== frames) [stood, arrived, gaps] = [0, now, gaps + (now - arrived > 100 ? 'L' : 's')];
    else if (now - last < 15) stood += now - last;
    [frames, last] = [count, now];
    await new Promise((resolve) => setTimeout(resolve, 5));
  }
  return /(LL(s?L)*|L(s?L){3})s?$/.test(gaps) ? 0 : stood; // long and short gaps, by the rule in motion.js
};
