# A pipe with sparse timestamps was garbled

**Found** by an independent test of the fix for [a pipe's dead decoder](../recording/a-pipes-dead-decoder.md), which caused it.

**How it showed.** MPEG-TS needs a timestamp only every 0.7 s. With one on every third picture, a recorded pipe of H.264 lost a frame, had 19 garbled ones and a false hole, and the agent exited with 0. Its live picture was withheld.

**Cause.** Package ingest takes a PES packet with no timestamp for more of the last picture, so several pictures share one. ffmpeg, which read every pipe before, works out the missing ones.

**Fix.** The look into a pipe now goes on until its third picture, and ffmpeg reads the pipe if one of those has no timestamp. The pipe is widened to 1 MiB, since a keyframe alone may fill the usual 64 KiB. With a timestamp on one picture in 2, 3 or 15, the same case is live, has no hole, and is recorded as `reencoded`. It has 238 frames of 240, since ffmpeg still holds the last two when the agent is stopped.

That mended neither links nor a pipe whose timestamps thin out later, and has been [replaced](../recording/pictures-with-no-timestamp.md).
