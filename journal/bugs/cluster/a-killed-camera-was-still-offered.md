# A camera that was killed was still offered

Found by a tester of the core.

**How it showed.** For 20 s after a killed camera had left the list, its own relay answered a plain player's offer with 201, and the others with 404.

**Cause.** The relay took itself for the camera's origin for as long as the dead session lasted.

**Fix.** Not once that session has been silent for 10 s.

**Test.** `TestACameraThatWasKilledIsNotOfferedWhileItsSessionLingers`.

**Cost,** by reading and not measured. A plain player that calls while a camera has been silent for over 10 s gets 404, and must call again.
