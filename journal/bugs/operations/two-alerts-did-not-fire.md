# No alert fired for an expired gateway token, or a closed port for video

**Found by** an independent test. A gateway whose token had expired was ready and silent until a pilot flew. With the `--udp` port closed, the whole site ran on WebSockets, and `HandshakesFail` did not fire.

**Cause.** Relays tell even an expired token what is revoked, so no metric changed. Our clients leave a handshake within a second, which does not count as failed.

**Fix.** The gateway says when its token expires: `GatewayTokenExpiring` warns a week before, and `GatewayCutOff` fires after. `HandshakesFail` also fires if a relay has five clients on WebSockets and none on its port. A share of the clients was rejected, since one office behind a firewall can be nearly all of them.

**Test.** Two cases of `deploy/alerts_test.yaml`, and `TestOnlyClientsThatHaveConnectedCountForThePort`.

**Cost.** A relay with no camera, whose viewers are all behind firewalls, raises that alert too.
