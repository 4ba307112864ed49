# A camera that hung kept a gateway from closing its recorders

**Found by** a review of the design, with a keyframe that took minutes to rewrite.

**How it showed.** SIGINT did not end the gateway, so no camera's last piece was finished.

**Cause.** `Gateway.Close` waited for every camera's goroutines, and the recorders are closed after it.

**Fix.** It waits 10 s, and then logs an error and goes on. The recorders have had all the video by then.

**Test.** `TestACameraThatHangsKeepsNoGatewayFromClosing`.

**Cost.** None.
