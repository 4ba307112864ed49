// A thread that only paints signs. A decoder or a canvas can hold up the player's worker while the page
// is busy too, and then neither marks a picture that stops. Nothing here waits for either of them.

import { Signs } from './signs.js';

const watched = new Map();

// The page gives a player's canvases, and takes them away.
function hearPage({ data: { id, canvases } }) {
  watched.get(id)?.close();
  if (canvases) watched.set(id, new Signs(canvases));
  else watched.delete(id);
}

// The worker gives a port to the page, and then each frame's times.
self.onmessage = ({ data: { port, id, basis, at, liveFor, movesFor } }) => {
  if (port) port.onmessage = hearPage;
  const drawn = performance.now() - Math.max(0, Date.now() - at); // as in watch.js
  watched.get(id)?.follow(basis, drawn + liveFor, drawn + movesFor, at - drawn);
};
