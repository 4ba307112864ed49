# The fixes up to `b42cf987`, and what each cost

Each bug has a file of its own here. This is the list of what they changed, with the price of each: look here before removing a rule.

## Commands

- `watch --save` refuses a file that exists, and goes on in `NAME-2.mkv` if the camera changes its codec. `token keygen` refuses an existing `NAME.pub`.
- While two stock encoders have one name, `relay` keeps their order in a file under the user's cache directory, so that it outlives a restart. It waits a second at most for that directory, as it starts and stops. The systemd unit gives it one in memory.
- `camera` counts the lookahead that x264 or x265 names in a stream, so a recording that is pushed to it needs the new `--source-recorded`. A negative `--source-delay` is refused.
- A recording declares the size of its largest picture, unless it goes to a pipe. Off Linux, `camera` runs a `/bin/sh` beside each ffmpeg, which ends it if the agent is killed.
- `camera` counts the link of an `http://`, `https://` or `tcp://` source. A web server that is slow to answer is also sent one `OPTIONS *`, and one silent call if it drops that, to tell its link from its start-up.
- `camera` counts the link of a `udp://` source, whose sender gets pings, and empty datagrams at traceroute's port, 33434, until it has answered three. One that never does gets one of each every 4 s. It heeds `local_port` and `reuse_socket` in the URL, which ffmpeg 5 ignores.
- `camera` takes a pipe, a socket or `/dev/stdin` for a live source, so a recording that is poured into one needs ffmpeg's `-re`. It waits for a file that is growing, and refuses a live playlist on disk.
- `camera` counts the link of an `rtp://`, `rist://` or listening `tcp://` source, and RIST's buffer, so RIST is late without `?buffer=100` or the like. RIST's `miface` is refused.
- `camera` follows a source that changes its encoder, rate or size within a connection, and a `udp://` sender that is restarted, whose backlog stands. A larger picture or another shape costs a freeze of 0.2 to 0.9 s. It waits for the keyframe of a stream that it joins.
- `camera` counts the B-frames of bare MPEG-2, and those in AVI, so a source with many may now be late.
- A relay asks again for subscriptions that NATS has refused.
- The inspector's page learns of other relays while no camera is live.
- A relay that wakes from a pause does not count viewers who have left it against a site's stated capacity.
- `camera --listen srt://` can be called at any address of its machine.
- On plain WHEP, a wall's small pictures come back while the focused camera is away.
- `camera` follows a sender that changes from H.264 to MPEG-2, and shows bare MJPEG of under 50 kB/s.
- `camera` does not keep a stall of its own as the backlog of a sender that is restarted just then.
- A viewer of a camera whose base layer has stopped is no longer dark for good after a freeze, or if its publisher had shed the other layers.
- `camera` shows MJPEG over HTTP, and bare H.264, at any usual frame rate. Their first picture takes 2.5 s longer.
- `camera` notices a loss of H.265 frames before a server, and sends nothing until the next keyframe.
- `camera` loops bare H.264 and H.265 files, and MPEG-TS files with B-frames, without a break.
- `camera` shows MPEG-TS with keyframes of over 200 kB as soon as any other.
- `camera` counts the B-frames of bare H.264 and H.265, so one with many may now be late. It hangs up on a dark source with no timestamps once that has kept a usual rate for 13 s, to count it afresh.
- `camera` refuses a master playlist or an `ffconcat` list that leads to a live playlist. It does not give up standard input for a silence if its container cannot be joined again.
- `camera` waits up to 6.5 s for an RTSP source's first report, and logs no word of a source's path.
- `camera` sends nothing between a loss on its source's link and the source's next keyframe. It refuses a URL whose link it cannot time, such as `tls://`, unless `--source-delay` is given.
- The page asks for a lower layer while its device decodes too slowly. The Go publisher dates a `Captured` that has no monotonic reading by the wall clock as it is now.
- A relay with no keys is not ready to the others. One behind a proxy on its machine takes a WebSocket's address from `X-Forwarded-For`. `--keys` reads a pipe once. `steadycast_failed_handshakes_total` counts those that a client gives up after 2 s.
- `watch --save` asks for a keyframe after its disk has stalled, by the Go viewer's new `RequestKeyframe`. `token` fails if it cannot write.
- `watch --save` writes each frame as it comes, in a cluster of its own.
- `watch --save /dev/stdout` into a pipe is as `--save -`. `watch` ends in time though nobody opens its named pipe, and with an error if its reader has stopped for a minute after `--for`, or for 10 s after a signal.
- On Linux, `camera` exits with status 1 once the writer of its standard input has gone.
- `relay` takes an empty variable for one that is unset, and refuses an empty `--listen` or `--udp`, and `--capacity 0`. Its session numbers begin at random. The operator's figures show a dead camera within a second.
- With `--loops`, seats are kept for any one neighbour, as with one loop.
- A layer whose frames are dated in clumps is measured at its true rate.
- A stock encoder's payloads of up to 1,500 bytes are cut to fit. The relay logs one whose packets are larger, or that sends no keyframe.
- A player on plain WHEP that is given under four relays asks for more.
- `--token-file` shows a refused token again every 3 s, and the Go client tries it if the old one is denied.
- A log that is not read in time loses lines, and says how many. A relay does not take a certificate chain that is cut off.
- A comma in a `--config` value is kept as it is. A `secret` that has one therefore changes, and splits a cluster while it is upgraded.
- On Linux, `demo` takes its relays with it even when it is killed.
- `make release` no longer packs a signing key that was made in `deploy/`. Rotate any key that it did.
- `camera` notices losses in H.265 that refreshes gradually. `deploy/compose.yaml` mounts the folder `keys/`: move `steadycast.pub` there. A key or certificate file that was replaced behind a mount counts as broken.
- `camera` takes a `file://` URL for a path. A relay logs once a minute why it cannot reach NATS.
- A relay with one core turns viewers away much sooner, before those that it has suffer.
- A relay no longer logs the token of a `--nats nats://TOKEN@host`. Change one that may be in old logs. `nats://a,TOKEN@b` reads as a token with a comma, and is refused: give `b` its scheme.
- The operator's page learns of other relays from `/api/relays`, and so sends no token to a lone relay's own name.
- Without `--advertise`, a relay's answers follow its machine's addresses as they change.
- `camera` outlasts the silence of a named pipe's writer, and plays a file that is redirected to `/dev/stdin`.
- A site's stated capacity holds when all its viewers fail over at once.
- `camera` sends nothing of an H.265 or MPEG-4 stream that it has joined until its next keyframe, or two refreshes. It takes a gap in the RTP of RTSP over TCP for a loss.

## Protocol and API

Old and new relays and clients work together, but for what is said here. [The protocol](../../../docs/reference/protocol.md) has the details.

- A new message, Plea, moves a camera off a relay that others cannot pull from: one whose proxy is dead, or that is cut off as one of two relays or sites. The publisher must be upgraded too.
- A new message, RollCall, lets that camera move about a second sooner when it has viewers who must follow it. With an older viewer among them it takes as long as before.
- A plain client that comes back is not redirected again to a relay that does not answer. A plain page offers to a further relay after 0.6 s.
- `GET /api/relays` is new, and the Go client learns all of a cluster from it.
- A path must prove itself again after twelve large answers to its checks.
- A relay names itself in the answer to an offer (`Steadycast-Relay`) and in a WebSocket's greeting (`name`), so that clients who were given a balancer or an alias are handed over. That takes a new client and a new relay.
- A relay passes a `PATCH` or `DELETE` of another's session on to it, for clients of any version. Both relays must be new. A session's key is 17 characters longer.
- Of two publishers with one name the later keeps it. For that there are `run=` and `age=` on offers, the Title message, and optional fields in Ladder, Need and Supply. Relays have `GET /peer/cameras`.
- Word of a rival also goes by the Contender message, on publishers' standbys, and by the NATS subject `rivals`. A stock encoder that is known again keeps its age, and its sound or padding no longer keeps it the name; the later publisher carries word of it in the Keepsake message.
- Messages on `rivals` have optional `asks`, `kept` and `leads_ms`. A publisher's Route can say `adrift`, which sends it to look beyond a split of the relays; an older publisher may not get there.
- While a stock encoder is behind, its relay publishes its `arrears` on `rivals`, up to five times a second, so that its backlog outlives its session and its relay. Relays also have `GET /peer/arrears`: each asks all the others when a stock encoder calls, and every second those that it does not hear on NATS. The encoder's answer waits up to 500 ms for those. Each also asks, every second, any relay that has an encoder behind, to learn how long its word takes. `arrears` has `made_ms` and `own`, without which slow word pays off some of the backlog.
- A relay answers a refused keyframe with a Proof of its own, if the camera has no lower layer.
- A Pong has an optional `raised`, by which a relay owns up to a pause, to viewers and to relays that pull from it. An older client ignores it, and one that joined just then goes on understating ages. A viewer that joined within 3 s before a pause can lose its picture for 1.5 s.
- A keyframe's packets tell a steered viewer their layer, in a byte of the header that was padding.
- An ICE check can ask for a second answer, of 1,232 bytes or as large as the session's video, and for as much in small pieces. By that a Go viewer, and by the holes in its video a page, leaves a path that loses large packets for a WebSocket.
- A viewer shows a new camera whose clock is behind the old one's up to 0.9 s sooner.
- A relay that has lost only NATS, or is beyond a split of it, is asked directly for its cameras and their rivals. A restarted camera is no longer unlisted for up to 5 s.
- Such a relay is asked for a missing camera every 400 ms, and for its list every 2 s, until NATS has brought a fresh roster of it. A connection to NATS that is given up is reset, so that nothing old arrives by it later.
- A relay asks each peer that it does not hear for `/api/cameras`, with no token: every 2 s, or every 30 s if it answers as a relay. One that is plainly another web server is left out of lists, routes and redirects. `client.Cameras` and `watch` ask so too before they send a token to an `unreached` relay, which costs a round trip.
- `unreached` names every such relay, not eight, and for a day after it fell silent, not ten minutes. So `watch` can take 4 s to list for a day after a relay has died with no goodbye.
- Before a 404, a relay asks the peers that it takes for dead, which can take up to 1 s. While a peer has missed a beat, or is back with cameras and no roster, a plain player gets 201 and not 404, and a list may wait 1 s for that peer.
- A stock encoder's record on NATS has an optional `badge`: digests of its token and of the name in that. An encoder whose token is in another name is another encoder.
- `/api/cameras` has an optional `unreached`: relays that may be beyond a cut. The page, `watch` and `client.Cameras` add their lists. The page leaves a relay that answers 5xx.
- A lease is at most 3 s, and not 5. A viewer lengthens its own up to 2.3 s, or less if it is far, while a queue on the way back needs it, and then shortens it again.
- A Proof has an optional `excused`, by which a viewer that stayed through its relay's fault gets its layer back as soon as one that moved. It has `rtt_ms` on UDP too. An older relay ignores both.
- A Ping has an optional `transit`, so that a session which begins behind such a queue does not take it for distance. An older relay ignores it.
- A viewer also gives up its Proof if a WebSocket ends after frames that came ever later.
- A client that is between relays gives up when its token is denied by a relay that once took it, or by two, and not by any one.
- A 503 to a steered viewer names a relay that has a seat, if there is one.
- The operator's API asks every relay that was heard in the last ten minutes, and so can take a second for that long after one has gone.
- A pull ends with its credential unless it is renewed. An older relay does not renew, so its pulls from a newer one are dialled again every ten minutes.
- A token at its limit of `sessions` ends one of its own that is dead, or that a WebSocket is to replace. Each new token has a `jti`.
- `/readyz` fails while a relay has no keys. `steadycast_silenced_viewers_total` is new, and `ViewersWithoutPicture` uses it.
- A renewal counts toward its token's `sessions`, and can get 429.
- A group's tally has an optional `outrun`, for layers so fast that its ramps end too late to be added up.
- A group's tally has optional `coming`, `moved` and `whole`, by which relays count the viewers of one that has fallen silent. An older relay still takes the rest for the whole crowd.
- A site's tally has optional `claims`, for viewers whom an older relay does not count against a stated capacity.
- A group's tally has optional `expected`, `arrived` and `joined`, by which a crowd with no address in common makes room for latecomers. An older relay makes none.
- A steered viewer gets a restarted camera's timestamps as they are.
- A relay answers 410 for another version's static file, and its pages then load again. The player repeats a renewal until it is taken.
- The padding that draws a report from a plain player has the marker bit. Its request for a keyframe no longer stops its video, unless its reports show a loss.
- The player's `still()` can reject. It sends `stopped` when its camera changes, and refuses a name that no camera can have.
- A relay with no keys answers offers with 503, not 401, while another is ready. One that starts asks each peer for `/peer/arrears`. A stock encoder that throws a backlog away at once is dark until its next sender report.
- Without NATS, a relay that turns one of our clients away names some other relay, whose room it does not know.
- Without NATS, in a cluster of nine or more, a relay asks every other about each publisher that begins.
- A relay sends no credentials to an address at which it has found some other web server, so a proxy between relays must pass `/api/cameras`. A 404 says so if some relay cannot be reached.
- A relay looks at each of `--peers` before its first request there. In its first 5 s, and while it knows no peer, it answers 503 and not 404 for a session of a relay that it does not know.
- A relay asks every peer for `/peer/cameras` before a 404, which costs that answer a round trip. With `?expected=1` that gives an object, which also names the cameras that stand by. Lists use it for 5 s after a start, a quick restart or a drain, and without NATS.
- A claim on the Bus has an optional `stock`.

## Bounds

- What one session sends is [bounded](../../../docs/reference/security.md), and a camera to 10,000 packets a second. A viewer's padding is at most 8 Mbps and twice its video, after a burst of 4 to 16 MB.
- One address gets 25 MB/s of static files, after 512 MB. Offers of over 16 KB share 25 a second.
- A panic in one session's code closes that session, and counts in `steadycast_panics_total`. One in admission, presence, a drain or a handshake still ends the relay.

## What the fixes cost

| Fix | Cost |
|---|---|
| WebSockets behind policers and short queues are on the right layer | On links that lose 0.5 to 1% by chance: two or three points of good picture, and up to four of padding |
| A viewer whose link was read too low does not stay dark | A link that really is too slow can be sent a keyframe in vain every 2 s |
| A camera that moves gets no 404 | A true 404 takes a round trip to the furthest relay, and up to 1 s if one is silent or there are fifty |
| One core admits only what it carries | 130 to 171 viewers of 200 cameras, where 732 to 771 were admitted and all suffered |
| A pause of the relay's machine pays off no backlog | A stock encoder that throws its queue away is dark until its next report, up to 5 s |
| A source that fell behind is late until it has caught up | A late RTMP source is dark until then, or until it is restarted |
| No old view after a loss on a source's link | Each loss is dark until the source's next keyframe: 8 s at x264's default, and most of the time on a link that loses often |
| A new sender's rush pays off no backlog | A source with a backlog is dark for a second after a jump of its timestamps, and what it catches up in that second is not credited |
| A slow decoder gets a lower layer | A device that was only busy for 4 s has it for 25 s, or for five minutes if that happens twice |
| One name shows one camera through a restart or a split of the relays | Each stock encoder takes a NATS message every 10 s, and each of its offers a few from every relay, and one a second until its video begins. A publisher that begins while a relay is down dials that relay and a standby at once. On an uplink with no room to spare, that can freeze its picture for about a second |
| A crowd follows its link and its newcomers without NATS | Meanwhile ramps build 10 to 15 ms more queue, and pad up to a point more. Layers above the fair share may go at the first change, and behind a fair queue go after a minute |
| A crowd still counts the viewers of a relay that is cut off | Meanwhile all its relays do as they do without NATS. If that relay is dead and its viewers never come back, their part of a stated capacity lies unused for 5 minutes |
| Without NATS a crowd takes turns to make room for newcomers, and takes the room of those who leave | Newcomers cost some layers above the fair share sooner |
- A relay that hears no other keeps to a site's stated capacity, and gives out the room of viewers who hang up on it. One whose peers have all been drained, and are not in `--peers`, no longer reports itself isolated.
| A crowd whose link falls during a ramp steps down in time, and once | After a dip at such a moment it climbs back 5 s later, or 9 s without NATS |
| A stated capacity holds beside a download, slow links and cameras of one layer | Such a site may use less of it than it could |
| A viewer whose climbs keep failing behind a policer climbs only by what it reads while everybody pads | For five minutes it follows a link that has grown up to 10 s later, and pads more. A few who share a policer and no address get a fifth less video |
| Latecomers do not freeze a crowd that has no address in common | Any new viewer of that crowd's relay who is as far away as the crowd stays on the base layer for up to 14 s, where it was 3 |
| A relay that has lost only NATS is asked directly | A dead relay is dialled every 5 s while it is remembered. While any has lost NATS, a plain player gets 201 for a camera that nobody publishes |
| A list reaches beyond a cut | `watch` and `client.Cameras` wait up to 4 s for a dead relay that is still remembered |
| A camera's clock is learnt afresh when it restarts | Its picture is back up to 1 s later |
| A stock encoder's clock is never carried on | Each of its reconnections costs a steered viewer what a camera's restart does |
| Time does not go back at a takeover | A source with a delay may need a second keyframe: the picture stops for up to 0.7 s |
| A hop hangs up an offer that was being answered | Closing a Go viewer can take 500 ms longer |
| Two clocks may slew apart | A far viewer at the deadline's edge was frozen 9.8% of the time, for 8.7% |
| A far viewer's credit wanes as fast as two clocks may part, until a new relay has tested it, and while a queue hides its path | With `--max-asymmetry` and repeated faults, a far viewer changes layer 1.17 times a minute, for 0.66. Beside a download and through a drain its picture is good 84.0% of the time, for 91.8% |
| A pause of a relay that is shorter than the round trip is noticed | A path whose delay moves from one direction to the other is taken for one: frames seem older for 1.5 s, and a queue that came just then is overlooked until it drains |
| A relay owns up to a pause though its camera dials again just then | After a failure, though not in a drain, a way to the camera that is over 10 ms longer than the last is taken for one. Viewers count it toward frames' ages at once, and a far one can lose a keyframe's time |
| A relay tells no time once video has hinted at a pause | A camera whose delay falls by 30 ms gives the same hint. Pongs then have no clock for a round trip to the camera, which can delay a join |
| A camera that comes to a relay which is cut off leaves it again | It does so even if all its viewers are there, who then move too |
| One feed, and no stale frame, over TCP | A WebSocket viewer with a new address waits out its lease. Lossy TCP is frozen 6.5% of the time, for 6.2% |
| No stale frame over TCP for a plain player, from a paused relay, or from macOS | On Linux, video waits for TCP's window in the relay, which looks at it up to 2,000 times a second meanwhile, and a plain player loses what is late. On macOS a connection is reset when a frame is not acknowledged in time, and a plain player may then have to dial again |
| No stale frame over TCP from a relay that is built for neither Linux nor macOS | Such a relay offers no ICE-TCP and refuses WebSockets, so its viewers need UDP |
| TCP sends a plain player no stale frame again | On Linux each such player takes one more file descriptor, and one or two huge pages if shared memory has those. A late retransmission has other bytes than the first sending. A firewall that compares the two may end the connection |
| A lease keeps ahead of a queue on the way back | For up to 5 s after such a queue has gone, a failover takes up to 2.6 s, for 2.1 before and 0.6 with no queue. From a round trip of 160 ms it can take 3.3 s, for 2. A WebSocket's takes 0.3 s longer beside an upload's queue of 300 ms |
| A WebSocket's reset is always waited out | Failover from a killed relay takes 1.1 s there, for 0.5 |
| A GStreamer player does not freeze as it joins | If a plain player's link stalls in its first second or two, 1.5 s of video can wait there, for 0.3 s. That lasts 15 s for one that reports seldom |
| A feed foresees a dip of TCP's window | With 0.5% loss, 1.0% of frames are skipped, for 0.45%, and there are a fifth more keyframes; 0.36% of the time is frozen, for 0.59% |
| A restart only on a layer that is proven | After late video, or 20 s without any, a failover starts on the base layer |
| LIVE only once a camera's rate is known | A camera under 4 frames a second is marked as stopped twice at a join |
| Viewers climb again after a dip | Padding is 5.18% of the video, for 5.11% |
| A viewer is back at once after a dip between relays | While a source is late its lowest layer is still pulled, and is asked for a keyframe every 3 s |
| A longer route does not keep a viewer low | It probes again, as any far viewer does, and so beside steady traffic it freezes more often: after 100 ms more, 8 runs of 40 break a promise, for 1 |
| A queue that overflows now and then is not taken for a longer route | With 2% loss, a route that grew during a dip keeps a viewer low, as it always did |
| A crowd climbs to a layer of over 5 Mbps | Where its link has room, its members go by their own readings, and pad more while they are under the top layer |
| A WebSocket leaves a layer that runs into a policer | Its probes are longer for 25 s after that. Fades can pass for one and cost a layer, until that is disproved; none is then believed for 5 minutes. The relay reads the connection's state at each report, and before it sends on the base layer |
| A WebSocket leaves a layer that takes over 85% of a policer | Each new layer is topped up with padding for some seconds. While one is barred, padding is 25% of the video, for 1.4%, and about half of it on the base layer |
| A WebSocket climbs behind a short queue | Once it has lost packets and stayed low, or has lost few, its packets leave one by one for ten minutes, and its searches last up to 7 s |
| A far WebSocket's window is opened for its keyframes | While it is dark it can be sent padding for 6 s in every 18 |
| An edge that jitter blurs is asked about again; a policer that fell to a trickle is searched again | Within 1.5% of an edge, padding is 3.3% of the video, for 2.9%. One longer search after such a fall |
| A near WebSocket survives a retransmission timeout | It then waits up to 100 ms more, and for 20 s its base layer's keyframes go no faster than they must |
| A bucket that jitter hides, or that a fallen policer has kept, proves no layer | Longer searches on a link that drops bursts, if it has fallen, or jitters and is under 960 kbps |
| Padding has a ceiling | A layer of over 20 Mbps can take 6 s to reach, for 2, and a still one of 60 Mbps 12 s. It may be taken before a policer has been ruled out, and is left if one is then found |
| No stale frame is left in a WebSocket's kernel | A steep fall can reset the connection, and now and then the picture then stops for just over 2 s |
| A far viewer's failover is not spent on keyframes that just miss | It is a layer lower for 2 s or more, and often until the camera has followed it, 6 s later |
| A drain seldom freezes a far viewer | One whose keyframes have no time to spare is a layer lower for about 3 s, where it might have had no freeze, or one of 0.4 s |
| Most failovers are in time though the link falls just then | On a layer with keyframes of 50 KB, a failover's second frame can wait up to 135 ms for the first reports. From a round trip of about 100 ms, a viewer may wait for a keyframe of its own, where it shared a nearer one's |
| A viewer that fails over is not its own neighbour | One of a true pair that fails over without a Proof is told of the other four ramps later |
| A WebSocket viewer finds out that it is alone | Ten who do share a link, but no address, have a good picture 99.5% of the time, for 99.95% |
| Skips do not pass for a slow camera | A quick camera that drops under 4 frames a second is marked as stopped four times, and is LIVE between its frames from the sixth interval and 2 s |
| A stop is marked whatever is held up | The player has a second worker. On a page that is busy for 200 ms, a plain WHEP picture says MAY HAVE STOPPED even if it has not |
| A WebSocket is tried within 350 ms of the relay's answer | From a round trip of about 350 ms, a page whose UDP works begins one for nothing |
| A WebSocket that was reset proves no layer | With 0.5% loss one failover in eight starts on the base layer, for one in 22 |
| A viewer sends less while its way back is full | For 20 s after that it reports 8 times a second, not 20, and probes a silent relay every 250 ms, not 60. A new standby comes up to 12 s later, and 32 s if the queue stays. So does a lone viewer beside an upload: if several relays pause, it is dark for over 3 s more often (11 runs of 60 for 8 behind a queue of 300 ms; 53 for 27 behind 500 ms, with two pauses 8 s apart) |
| An upload does not make each paused relay cost seconds | A crowd that loses its link again within 20 s of a jam can take up to 1.7 s longer to come back |
| A Go viewer leaves UDP that passes checks but no handshake | If a relay answers checks, but is too busy for DTLS for 2.5 s, the next session of a viewer that has no other on UDP is a WebSocket |
| A viewer leaves UDP that loses every keyframe | A Go viewer with no picture is sent one large packet on each session every 10 s, and while those are lost five a second, with 1.5 kB of small ones each second. For a page that has just joined, congestion or heavy loss may pass for such a path. It then stays on WebSockets until it next joins a camera, a minute or more later |
| A twin of a stock encoder is found out without NATS | For 5 s after an encoder is known again, its relay dials the old one up to twice a second |
| An offer that is given up sends no more | At a round trip of 2 s, where no picture is fresh, a camera or a Go viewer may get no session at all. It took 11 to 18 s |
| A standby on the last relay left is kept | One that is really cut off is replaced up to 250 ms later |
| A feed waits at the first sign of a steep fall | A hiccup on a smooth link can delay a frame or two by 60 ms |
| A clock may drift by only 200 ppm | What a source's clock loses while NTP slews it counts as age |
| A camera that returns without NATS is found in time | While NATS is down, and for 2 s after a peer is back, a relay whose viewers wait for a missing camera makes up to 30 refused offers a second, for one. All such cameras share 500 a second, so beyond some twenty each is sought less often |
| A displaced stock encoder stays so when its relay goes | For a minute after that, another with the same address and terms is taken for it |
| A stock encoder that was away for a takeover is known again by its clock | One that stamps frames by the time of day must be off for a minute to count as started anew |
| Word of a rival that waited in NATS is not believed | Where only NATS joins two relays, the earlier publisher is barred 200 ms later |
| A backlog that forms while an RTSP source is away is counted | A source whose clock was right, and is 2.5 s or more slow after a restart, is dark until NTP sets it or the agent is restarted, unless its server gives the date |
| Each pause of a relay's virtual machine costs a stock encoder no more picture than the first | One that sends a part of a hidden backlog in a leap, after 3.2 s at a steady pace, is watched for 0.2 s, not up to 3.2, before it is shown again |
| A WHIP encoder's backlog outlives its session | One that counts frames, and had left some out, is dark for its next session's first minute. If it went on counting between the two, it is dark until it is restarted or has been away for a minute |
| The link of a `udp://` source is counted | A sender that drops the probes is first shown no sooner than 1.5 s after its first packet |
| A wandering queue wears no backlog away | Behind a backlog on such a link, a slow clock's pictures seem up to 200 ms older than they are, mostly in the first hour |
| A stream that is joined between keyframes is not shown grey | H.265 and MPEG-4 wait for a keyframe, as H.264 does. H.265 that has none, and marks no refresh, is dark |
| A gap in RTSP over TCP, or in H.265's references, is a loss | The source is dark until its next keyframe, also when a server's numbers step back. A server that counts its sound with its video can be dark |
| Large keyframes in MPEG-TS are shown at once | Such a source can hide a backlog that drains within its link's jitter, as others can |
| A stall of the agent is not kept as a restarted sender's backlog | A true queue that forms in that very stall is forgiven |
| A named pipe outlasts a silence | Under 2.5 frames a second a picture can be 20 ms older than is said |
| B-frames in MPEG-2 and AVI are counted | Such pictures can seem up to 90 ms older than they are |
| A stated capacity holds on a relay that hears no other | A viewer who fails over to it can stay a layer low until NATS is back |
| A plain player learns of other relays | If its own has lost the camera, it comes back up to 6 s later |
| A drain waits for its heirs | A cluster's last relay exits up to 1.4 s later |
| A camera stays until its heir has a keyframe | If its publisher takes no requests, a drain lasts up to a keyframe period longer |
