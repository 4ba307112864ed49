# The relay's shell: HTTP, access and the bus

**The problem.** One loop carries all of a relay's video. Everything around it (offers, operators, NATS, attackers) must
reach it without ever making it wait. All figures here are from a 32-core machine that other work kept at a load of 30 to 60.

## Keeping HTTP off the loop

**A wrong guess: that a forged token is too cheap to matter.** A relay on two cores (`taskset`), one viewer of
`steadycast camera test`, and 200 connections posting offers with a token signed by another key, for 15 s:

| | requests answered | times the loop fell behind | the viewer's worst second | its oldest frame |
|---|---|---|---|---|
| no defence, 3 runs | 82,000-104,000 | 84-147 | 13-28 frames | 195-372 ms |
| 500 requests a second for each address, 1 run | 14,600 | 15 | 28 | 124 ms |
| one signature checked at a time, 2 runs | 67,000-80,000 | 0-4 | 28-29 | 113-123 ms |

The relay used about one core whether or not the checks took turns. So what hurt was not the work, but the loop waiting behind
200 runnable goroutines. Both defences stay: taking turns also holds against many addresses, and the rate also covers pages and TLS.
A request over its rate waits and is not refused, since a refusal costs as much and brings the next at once.

**The list of cameras** was first made on the loop, for each request. Putting 60 relays in order for 3,000 cameras took 55 ms,
and each open page asks every 5 s. Now the loop only copies names, at most twice a second, and pages ask for 100 at a time.

**Operators** read a sample taken once a second, and the relay that they ask fetches the others' over HTTP. Sending reports over
NATS would cost every relay something for each of the fleet's viewers, even with nobody looking, and fail just when it is wanted.

## One secret for the cluster

Relays hold no signing key, so they know each other by a shared secret. Sending it as a password would give the cluster to
whoever overheard one request. So a pull carries a ten-minute token for one camera, and embedded NATS servers pin a TLS key
derived from the secret. An authority with a certificate for each relay could revoke one, but is one more thing to run.

Three relays with TLS and config files, each sent SIGTERM and restarted in turn under `steadycast watch --save`: the viewer
moved twice, stayed on the top layer, and had 30 frames in every second of it. The one drain that was timed took 1.4 s.

A steered client is sent elsewhere with 421 and not 307, because a page can neither read a redirect nor keep its token across one.

## What others' software found

Our own clients had passed everything before these.

- **GStreamer** holds its frames while it connects, and then sent two seconds of them at once. Timestamps ran into the future, the
  relay distrusted the clock, and the camera stayed dead. Its first frames also passed for fresh, which has [a page of its own](../../bugs/ages/a-strangers-backlog.md).
- **An encoder as bare as ffmpeg's** sends one small ICE check, answers none, and waits for our ClientHello, which the rule of
  three bytes out for one in could not pay for. It now has a credit of its own, once a session.
- **A plain web page** could not watch through a relay that sent it elsewhere: Chromium follows the redirect and drops the token. We
  could have put the token in the new URL, where proxies would log it. Instead such a request is served where it is made.
- Debian 12's `whip-client` crashes at its start, on two versions of libsoup. So the test drives `webrtcbin` itself.

## Fuzzing

`go test -fuzz NAME -fuzztime 10m -parallel 1`, in millions of inputs: HTTP requests 0.8, tokens 5.3, SDP 6.0, datagrams 0.5,
RTP and RTCP 15.7, payloads 9.7, a publisher's session 8.7, control messages 3.8, the bus 2.6, parity 12.6, the config file 4.3,
ffmpeg's output 0.4, a whole relay's sessions 3.4, a viewer's feedback 0.1 and its proof 0.1. And the lab's readers: scenarios 2.8,
records 9.6, traces 8.8, candidates 4.6.

One failed, after eight minutes. Pion reads a ChangeCipherSpec record as plain text in any epoch, and answers a malformed one with
a fatal alert. So 15 forged bytes from a viewer's address ended its session. The fuzzer blamed a harmless input, as the relay's end
noticed only 30 s later; it now watches both ends. The figure for datagrams is from the run after the fix.
