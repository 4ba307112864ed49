// What the pages call things. What the player says of a picture is in internal/clients/player.

export const LAYER_NAMES = ['Low', 'Medium', 'High'];

/** Why a picture is not the best, as docs/reference/protocol.md numbers the reasons. */
export const Why = Object.fromEntries([
  'BEST', 'STARTING', 'LINK', 'UNSTEADY', 'SHARED', 'CAMERA_LINK', 'CAPPED', 'NO_CAMERA', 'TOO_SLOW', 'NO_LEASE', 'NO_CODEC', 'LATE_SOURCE', 'TOO_FAR',
  'MAYBE_SHARED', 'UNDELIVERED', 'RELAY_LINK', 'FAR_CAMERA', 'RELAY_BUSY', 'SUSPENDED', 'PAUSED', 'DOUBTED',
].map((name, number) => [name, number]));
