# A main that could not hear kept its spare off

**Found by** an independent test of the core.

**How it showed.** For 24 s, all that went toward a main publisher was dropped. Its viewer got no frame, beside a healthy spare. Alone, such a camera stayed listed and live, and no webhook came.

**Cause.** With no reports a publisher holds its video back, and sends padding. The relay took any of its packets for video, since a camera that rests or is waking sends only padding too.

**Fix.** Those answer Pings. So padding stops counting once a publisher has neither sent video nor answered for 1.5 s and a round trip, and it then gives way at once.
From 0.7 s it is pinged twenty times a second, so that chance losses do not pass for that.

On real processes the viewer got 669 frames of the spare. So it was for a main that rests, and one that an edge forwards. Alone, the camera left the list and was `camera.down`.

**Not taken.** To go by the time without video alone. A resting camera that is deaf never learns that it is wanted, and a healthy one may take seconds to wake.

**Tests.** `TestAMainThatOnlyPadsKeepsItsNameOnlyWhileItAnswers` and `TestADeafCameraThatOnlyPadsIsNotCalledLive`.

**Cost.** A few more Pings to a resting camera after one is lost.
