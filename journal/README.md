# The journal

One file for each design decision or bug: the problem, each option with its numbers, and what failed.
An entry tells how things stood when it was written. [The documents](../docs) describe today's product, and [the known issues](../docs/known-issues.md) say what is still open.

## Read these first

- [Virtual time](virtual-time.md)
- [A frame's age, when no two clocks agree](frame-age.md)
- [Acting on a late frame before it is late](late-frames.md)
- [One pipeline, and a pair of bounds](one-pipeline.md)
- [The bottleneck is the unit](progressive-filling.md)
- [How long a lease, and when to fail over](lease.md)
- [A warm standby, and what else it is good for](warm-standby.md)
- [Viewers go to their camera, not to the emptiest relay](placement.md)
- [One viewer](one-viewer.md)
- [What forwarding costs](forwarding-cost.md)

## Ages and clocks

- [A backlog that NATS did not tell of](a-backlog-that-nats-did-not-tell-of.md)
- [A backlog that was paid by nobody](a-backlog-that-was-paid-by-nobody.md)
- [A far viewer is tested before it climbs](a-far-viewer-is-tested-before-it-climbs.md)
- [A far viewer's credit wanes after a failover (open), and renewing it showed late frames](far-credit-renewed.md)
- [A frame's age, when no two clocks agree](frame-age.md)
- [A late Go publisher was reported as not late](a-late-publisher-that-said-nothing.md)
- [A pause of the relay's machine paid off a stock encoder's backlog](our-own-pause-paid-a-backlog.md)
- [A rolling upgrade forgot a stock encoder's backlog](a-backlog-lost-in-an-upgrade.md)
- [A step of a Go publisher's wall clock made old frames fresh, or all dark](a-publishers-wall-clock-was-stepped.md)
- [A stranger's backlog](a-strangers-backlog.md)
- [Acting on a late frame before it is late](late-frames.md)
- [Ask through: no pause of a relay understates an age](ask-through.md)
- [Bug 15: a plain WHIP encoder that was behind, or far away, passed for fresh](bug-15-a-stranger-that-is-behind.md)
- [Bug 20: late frames after a camera came back](bug-20-a-camera-that-comes-back.md)
- [Bug 21, the viewer's half: late frames after its machine slept](bug-21-the-viewers-clock-stood-still.md)
- [Bug 22: late frames when two clocks part by over 600 ppm](bug-22-clocks-that-part.md)
- [Bug 23: after a sleep, a dead picture stayed LIVE and capture times were false](bug-23-dead-picture-after-a-sleep.md)
- [Bug 31: a starved Go client hands on a frame late](bug-31-a-starved-client.md)
- [Bug 42, and the relay's half of bug 21: a relay's clock stands still](bug-42-a-relays-clock-stands-still.md)
- [Far viewers: crediting the way back](asymmetry.md)
- [How much delay the Go viewer spends](playout-delay-in-the-go-viewer.md)
- [How much playout delay the browser player spends](playout-delay-in-the-browser.md)
- [Late frames after a stock encoder's clock was carried on](a-clock-that-was-carried-on.md)
- [Pauses that passed for relapses](pauses-that-passed-for-relapses.md)
- [Time went back at a takeover](time-went-back-at-a-takeover.md)
- [What an age is measured from, and whose frame it is](what-an-age-is-measured-from.md)

## Cameras and their sources

- [`rtp://`, `rist://` and a `tcp://` that listens went past the tap](links-of-rtp-rist-and-tcp-callers.md)
- [`udp://` sources that went past the tap](udp-sources-that-went-past-the-tap.md)
- [A camera that slows to a frame a second is dark for 11 s](a-camera-that-slows-to-a-frame-a-second.md)
- [A camera whose frame rate follows the light went dark in its second night](a-second-night-was-counted-twice.md)
- [A healthy MJPEG camera went dark for good](a-jpeg-passed-for-an-sps.md)
- [A keyframe that had lost its first slices mended a loss](a-keyframe-with-no-head.md)
- [A named pipe that was silent for 3 s was dark for good](a-silent-named-pipe.md)
- [A picture is damaged until it is proved whole](damaged-until-proved-whole.md)
- [A picture that lost a part, and decoded with no error](a-picture-that-lost-a-part.md)
- [Reading a picture to its end](reading-a-picture-to-its-end.md)
- [A picture that outran word of its packet](a-picture-that-outran-its-packet.md)
- [A pipe was taken for a recording](a-pipe-was-taken-for-a-recording.md)
- [Reading cameras with libraries](reading-cameras-with-libraries.md)
- [Reading HLS in Go](reading-hls-in-go.md)
- [One pipeline for every live source](one-pipeline.md)
- [Reading DASH and SAMPLE-AES in Go](reading-dash-in-go.md)
- [Reading MJPEG over HTTP in Go](reading-mjpeg-in-go.md)
- [Which picture is ffmpeg complaining of?](which-picture-a-complaint-is-about.md)
- [A restarted sender was taken for a loss](a-restart-taken-for-a-loss.md)
- [A sender that came back as MPEG-2 stayed dark](mpeg2-in-a-decoder-of-h264.md)
- [A sender that was replaced within a connection passed for the last one](a-sender-that-is-replaced.md)
- [A source with no timestamps was dark unless it ran at 25 frames a second](sources-with-no-timestamps.md)
- [A stall of the agent's own outlived the sender](our-own-stall-outlived-a-sender.md)
- [A trimmed MP4 stands still at each loop](a-trimmed-mp4-stands-still.md)
- [A udp:// sender that was asked too soon](a-udp-sender-that-was-asked-too-soon.md)
- [A udp:// source's port was still held by its last probe](a-port-that-was-still-held.md)
- [After a dropout on a source's link, the view from before it passed for live](an-old-view-after-a-dropout.md)
- [B-frames of bare MPEG-2, and in AVI, were not counted](b-frames-that-no-timestamp-shows.md)
- [Bare H.264 with parameter sets only at its start is dark after a silence](parameter-sets-only-at-the-start.md)
- [Bare MJPEG of under 50 kB/s never had a picture](thin-bare-mjpeg.md)
- [Bug 16: the agent found a source late, hung up, and then called it live](bug-16-a-backlog-that-was-forgotten.md)
- [Bug 17: a backlog that crept was fresh without bound](bug-17-a-backlog-that-creeps.md)
- [Bug 18: RTSP's sender reports were not waited for, and later ignored](bug-18-sender-reports.md)
- [Bug 19: delay that was known, and not counted](bug-19-delay-known-and-not-counted.md)
- [Bug 31, in part: `rtsps://` and `rtmps://` hid their delay](bug-31-rtsps-and-rtmps.md)
- [Bug 31: a source's delays that nothing reveals](bug-31-delays-that-nothing-reveals.md)
- [Bug 43, in part: `kill -9` of the agent left an ffmpeg behind](bug-43-orphaned-ffmpeg.md)
- [Bug 54: layers took three times their rate when the source sped up](bug-54-a-source-that-speeds-up.md)
- [Every datagram of an rtp:// source hinted at a loss](rtp-taken-for-a-loss.md)
- [Files that did not loop cleanly](files-that-do-not-loop.md)
- [H.265 that was joined between keyframes was shown as grey garbage](a-join-between-keyframes.md)
- [Joining a stream between keyframes took up to 70 s](joining-between-keyframes.md)
- [MPEG-TS with large keyframes took 40 s to be shown](large-keyframes-in-mpeg-ts.md)
- [No loss was noticed in H.265 that refreshes gradually](losses-in-gradual-h265.md)
- [Over RTMP, a loss just after a keyframe was not noticed](a-loss-just-after-a-keyframe.md)
- [Packets that were missing from RTSP over TCP were not noticed](packets-that-rtsp-left-out.md)
- [SRT could not be called at a host's second address](srt-answered-from-another-address.md)
- [The age of a source](source-age.md)
- [Scale only for the layers that are wanted, and convert colours cheaply](scaling-for-the-wanted-layers.md)
- [Sharp layers: more pixels and fewer frames at the same bitrates](sharp-layers.md)
- [Pass a pilot's own video through, by default](passing-through.md)
- [The camera agent](camera-agent.md)
- [The camera's side trusts nobody](the-cameras-side-trusts-nobody.md)
- [The gateway: many pilots, and decoding only what is watched](the-gateway.md)
- [A gateway drains, and hands its ports to a new process](a-gateway-drains.md)
- [The source's colours, and 8.5 s that were a colour](the-sources-colours.md)
- [What the agent can prove of an age, and of its cause](what-the-agent-can-prove.md)

## Publishers and their uplinks

- [The agent said that pictures were sent, and reached no relay](sent-to-no-relay.md)
- [A camera's uplink on the viewers' estimator](one-estimator-for-uplinks.md)
- [A far camera stays dark after a flood on its uplink (open)](a-far-camera-after-a-flood.md)
- [A publisher and its uplink](uplink-shedding.md)
- [A rolling restart without NATS gave a name back to the earlier publisher](a-keepsake-gave-the-name-back.md)
- [Bug 25: two frames with one capture time gave undecodable video](bug-25-two-frames-at-one-time.md)
- [Bug 26: a publisher that had been taken over came back](bug-26-a-displaced-publisher-came-back.md)
- [Bug 32: from a relay's sixth day, cameras could not measure their uplink](bug-32-sixth-day.md)
- [Bug 36: a plain WHIP layer that came back after hours blacked out every layer](bug-36-a-strangers-layer-that-comes-back.md)
- [Bug 38: no picture for a new viewer, once a camera's base layer has stopped](bug-38-no-base-layer.md)
- [Bug 49: a Go publisher that was held up for 1 s froze its viewers for 5 s](bug-49-a-backlog-of-keyframes.md)
- [Bug 50: a source with a delay exceeded the keyframe budget](bug-50-keyframes-of-a-delayed-source.md)
- [Changing a camera's source without a keyframe](one-track-many-writers.md)
- [Each base keyframe waits behind another layer's (open)](a-base-keyframe-behind-another.md)
- [Frames that were dated in clumps kept viewers on a low layer](frames-dated-in-clumps.md)
- [Layers on demand](layers-on-demand.md)
- [Publishers with one name: a rank, and one record](publishers-rank-and-record.md)
- [Two stock encoders were dark, and nothing said why](stock-encoders-dark-for-no-reason-given.md)
- [What one viewer's keyframes may cost](one-viewers-keyframes.md)
- [Without NATS, a large cluster went on showing a displaced encoder](a-takeover-in-a-fleet-without-nats.md)

## Choosing a layer, and sending it

- [A belief over links, or a pair of bounds](belief-or-bounds.md)
- [Frames are probes](frames-are-probes.md)
- [Links that fade without stalling](links-that-fade.md)
- [A margin from the link's own variation](a-margin-from-the-links-own-variation.md)
- [Layers that follow the uplink](layers-that-follow-the-uplink.md)
- [Whose queue it is](whose-queue-it-is.md)
- [Two modems](two-modems.md)
- [Rough readings, and waits behind others' queues](rough-readings.md)
- [Single viewers' bugs that fresh luck uncovers](single-viewers-under-fresh-luck.md)
- [A camera restarted while a viewer's link was too slow, and the viewer stayed dark for good](a-restart-while-a-link-is-starved.md)
- [A far viewer is dark, and a large keyframe keeps a layer away (open)](bug-61-too-far-or-too-large.md)
- [A far viewer keeps trying a layer that freezes it (open)](a-climb-that-is-just-too-far.md)
- [A keyframe every 1.1 s cut every probe](probes-that-keyframes-cut.md)
- [A longer route passed for a queue for minutes](a-longer-route.md)
- [A player with no transport-wide feedback](bug-60-a-player-without-feedback.md)
- [A relay that lags, on links that we had not tried it with](a-relay-that-lags.md)
- [A steep fall stopped the picture for over 2 s](a-steep-fall.md)
- [An overtaken packet is no loss](reordering.md)
- [An upload fills a deep queue on the way back (mended for near viewers on UDP)](an-upload-that-fills-the-way-back.md)
- [Bug 33: after a dip a viewer stayed on the base layer for good](bug-33-base-layer-for-good-after-a-dip.md)
- [Bug 34: other ways to stay low after a dip](bug-34-other-ways-to-stay-low.md)
- [Bug 51: parity stopped while reports were read late](bug-51-parity-stopped-while-reports-were-late.md)
- [Bug 52: a forbidden layer was kept for good behind a policer](bug-52-a-forbidden-layer-behind-a-policer.md)
- [Bug 53: a link just over an edge stayed a layer low](bug-53-a-layer-low-at-an-edge.md)
- [Bug 58: a freeze at a new address (in part)](bug-58-a-freeze-at-a-new-address.md)
- [Choosing a layer on a link of one's own](choosing-a-layer.md)
- [Freezes that are left (open)](bug-58-freezes.md)
- [GCC: where it departs from the draft, and which filter](gcc.md)
- [Jitter behind a policer passed for its limit](jitter-behind-a-policer-is-no-limit.md)
- [Keyframes that keep a rhythm kept a viewer low, or dark, for good](keyframes-that-keep-a-rhythm.md)
- [Measuring a link: frame bursts or padded trains](probing.md)
- [One pipeline, and a pair of bounds](one-pipeline.md)
- [The parts of a feed](the-parts-of-a-feed.md)
- [One van of the whole fleet is frozen 1.9% of the time (open)](bug-59-a-frozen-van.md)
- [Other traffic on a viewer's link](other-traffic.md)
- [Over UDP a bucket still hid a limit, in two ways](a-bucket-that-hides-a-limit.md)
- [Retransmission alone, or parity as well](repair-or-parity.md)
- [The ceiling on padding kept viewers from a very fast layer](a-layer-beyond-the-ceiling.md)
- [Very heavy top layers](a-ramp-slower-than-its-video.md)
- [Three bad spells that nobody had traced (open)](three-bad-spells.md)
- [Three searches that kept a viewer a layer low (partly open)](three-searches-that-stalled.md)
- [Through jitter, a link just over an edge was read as just under it](an-edge-that-was-narrowly-missed.md)
- [What a layer costs when nothing moves](still-scenes.md)
- [When a viewer's address changes](new-address.md)

## Video over TCP

- [Publishing on a WebSocket](publishing-on-a-websocket.md)
- [A far WebSocket never had a picture](a-window-too-small-for-a-keyframe.md)
- [A sounding that ran out of time counted as cleared](a-sounding-that-ran-out-of-time.md)
- [A viewer's own proxy runs BBR (open)](a-proxy-that-runs-bbr.md)
- [A WebSocket behind a policer was dark, or kept a layer that filled it](a-websocket-behind-a-policer.md)
- [A WebSocket behind a queue of a few packets stayed low](a-websocket-behind-a-short-queue.md)
- [A short queue's first loss, and private links that dip together](a-short-queues-first-loss.md)
- [A WebSocket kept a layer that took over 85% of a policer](a-policer-under-a-websockets-layer.md)
- [Bug 27: two relays sent to one WebSocket viewer](bug-27-two-relays-on-a-websocket.md)
- [Bug 29: over TCP a relay sent frames over 400 ms old, and the checker did not look](bug-29-stale-frames-over-tcp.md)
- [Loss on a WebSocket passed for a policer](fades-that-pass-for-a-policer.md)
- [One feed over TCP](one-feed-over-tcp.md)
- [TCP sent a plain player stale frames again, and the sluice did not spare it every reset](tcp-sent-stale-frames-again.md)
- [Several TCP connections, with parity](several-connections.md)
- [Searches that ended too soon](searches-that-ended-too-soon.md)
- [Video on a WebSocket](websocket.md)
- [What TCP held back behind a drop was read as the link](what-tcp-holds-back.md)
- [When TCP's window is not the link](tcp-window.md)

## Shared links and sites

- [A crowd was miscounted while one of its relays was unheard](a-crowd-beside-a-relay-that-is-unheard.md)
- [A crowd whose link was halved in a ramp had no picture for over 2 s](a-crowd-whose-link-falls-in-a-ramp.md)
- [A crowd with no common address oscillated, and its latecomers froze everybody](bug-45-a-crowd-with-no-address.md)
- [Every relay follows every rate group](every-relay-follows-every-rate-group.md)
- [Lists denied a second publisher after a failover](a-rival-after-a-failover.md)
- [A restart on a forbidden layer, in a crowd that had overfilled its link](a-restart-in-an-overfilled-crowd.md)
- [A crowd's redials fill its own way back (nobody stays dark; the 2 s are missed)](bug-35-redials-fill-the-way-back.md)
- [A far crowd stayed low for good after a dip or an outage](a-far-crowd-after-a-dip.md)
- [A lone viewer was taken for a crowd after a failover](a-viewer-that-is-its-own-neighbour.md)
- [A relay that heard no other neither kept to a stated capacity nor used it](a-stated-capacity-on-a-relay-that-hears-no-other.md)
- [A relay that woke counted a site's viewers a second time](a-woken-relay-told-of-viewers-long-gone.md)
- [A site's viewers all climbed after they had all failed over](a-site-that-failed-over-whole.md)
- [A stated capacity did not hold for all of a site's viewers](a-stated-capacity-for-all-at-a-site.md)
- [Behind a proxy on the relay's machine, WebSockets escaped their site](a-site-behind-our-own-proxy.md)
- [Bug 39: viewers with one address never left a base layer of 100 kbps](bug-39-a-crowd-on-a-thin-base-layer.md)
- [Finding the viewers who share a bottleneck](finding-groups.md)
- [A layer low for minutes, after a host was busy](after-a-busy-host.md)
- [Many viewers behind one uplink](shared-uplinks.md)
- [Named sites, and a shared budget](named-sites.md)
- [One allocator, whose tallies carry their age](one-allocator.md)
- [A viewer who takes its crowd for a download](stragglers.md)
- [The bottleneck is the unit](progressive-filling.md)
- [Two crowds that miss a promise with no fault (open)](two-crowds-with-no-fault.md)
- [With a top layer of over 5 Mbps, viewers at one address stayed on the base layer for good](a-crowd-whose-ramps-end-too-late.md)
- [Without NATS a crowd oscillated in lockstep, or stayed low](bug-44-a-crowd-without-nats.md)
- [Without NATS, a crowd that grew changed layer in lockstep, and one that thinned climbed late](bug-44-the-rest.md)
- [Without NATS, a site that has failed over does not all climb when its link comes back (open)](a-site-that-does-not-regrow.md)

## Failover and drains

- [A camera stayed where nobody could pull it](a-camera-that-nobody-could-pull.md)
- [A drain froze far viewers (in part)](far-drains.md)
- [A drain froze other relays' viewers, if the publisher took no keyframe requests](a-drain-before-the-heirs-keyframe.md)
- [A far viewer's failover took 3 to 11 s (in part)](bug-47-far-failover.md)
- [A hop went by a stale list of relays](a-hop-by-a-stale-list.md)
- [A thin link between two relays](a-thin-link-between-relays.md)
- [A viewer gave up its standby on the last relay left](the-last-relay-left.md)
- [A viewer stayed dark while its camera was behind a cut](a-camera-that-moves-behind-a-cut.md)
- [A warm standby, and what else it is good for](warm-standby.md)
- [After a dip between two relays, viewers were dark for up to 30 s more](dark-after-a-dip-between-relays.md)
- [Bug 28: a restart on a layer that was forbidden, or not proven](bug-28-restart-on-an-unproven-layer.md)
- [Bug 37: a relay lost a camera for good, and said that it flowed](bug-37-a-relay-loses-a-camera-for-good.md)
- [Bug 46: a slow failover just after a fall in capacity](bug-46-failover-after-a-fall.md)
- [Bug 48: a drain that ended too soon](bug-48-a-drain-that-ends-too-soon.md)
- [How long a lease, and when to fail over](lease.md)
- [Only TCP of the camera's relay was cut](only-tcp-of-the-cameras-relay.md)
- [What random faults found](fault-search.md)
- [When a camera and its viewers are on different relays](cut-off.md)
- [Relays talk directly](relays-talk-directly.md)
- [One state for each peer, and one directory](peers-and-directory.md)

## The cluster: presence, lists and seats

- [A camera that moved got 404, or was left out of lists](a-camera-between-two-claims.md)
- [A camera that restarted as its relay died got 404](a-restart-as-its-relay-died.md)
- [A camera that returns after a long absence, without NATS](a-long-absence-without-nats.md)
- [A camera that was killed was still offered](a-killed-camera-was-still-offered.md)
- [A nearly full cluster refused newcomers while seats were idle](idle-seats.md)
- [A new relay said that a peer's session had ended](a-new-relay-ended-a-peers-session.md)
- [A peer was trusted before its roster had come](a-peer-trusted-before-its-roster.md)
- [A relay off NATS: a camera that returned there was slow, and its return to NATS hid cameras](when-a-relay-off-the-bus-changes.md)
- [A relay that had just been cut off answered 404 for a camera that it had sent away](a-404-just-after-a-cut.md)
- [A relay that had lost only NATS hid its cameras, and their rivals](a-relay-off-the-bus.md)
- [A restarted camera was unlisted for up to 5 s](a-restarted-camera-was-unlisted.md)
- [A small cluster found a returning camera late, and so did a relay that had been cut off](a-long-absence-in-a-small-cluster.md)
- [Bug 30: the last relay listed a dead peer's cameras for ever](bug-30-dead-cameras-stay-listed.md)
- [Bug 43: relays whose one seed was dead stayed isolated](bug-43-relays-whose-seed-is-dead.md)
- [Bug 62: a silent NATS delayed a start, and a lone survivor drained for 25 s](bug-62-slow-starts-and-stops.md)
- [Quick hops left seats behind](seats-that-hops-left-behind.md)
- [Relays stayed deaf after NATS had refused their subscriptions](deaf-after-nats-refused-a-subscription.md)
- [Silence is not "no"](silence-is-not-no.md)
- [Viewers go to their camera, not to the emptiest relay](placement.md)
- [What coordination costs a relay, as the fleet grows](coordination-cost.md)
- [While a relay was cut off, every list of cameras was short](lists-across-a-cut.md)
- [With `--loops`, a cluster with room for a failure refused standbys](seats-kept-twice-by-loops.md)
- [Without NATS, a dead relay's cameras stayed listed](a-dead-relays-cameras-without-nats.md)
- [Without NATS, a full relay named no other](a-full-relay-without-nats.md)
- [Moving one camera](moving-one-camera.md)
- [Pulls that adapt](pulls-that-adapt.md)
- [One copy for each region, and viewers near home](one-copy-for-each-region.md)
- [Edges](edges.md)
- [Falling back from an edge](falling-back-from-an-edge.md)
- [While a region is abroad, and coming home](a-region-abroad.md)
- [A region lost](a-region-lost.md)
- [Relays that know their zone](zones.md)
- [A zone lost at peak](a-zone-lost-at-peak.md)
- [A collapse that fed itself](a-collapse-that-fed-itself.md)
- [Suspending viewers](suspending-viewers.md)
- [A storm of handshakes among the relays](a-storm-among-relays.md)
- [The last peer's hiccup](the-last-peers-hiccup.md)
- [A hiccup at the relay](a-hiccup-at-the-relay.md)
- [Leaving a bad relay](leaving-a-bad-relay.md)
- [Which seats are kept, and for whom](keeping-seats.md)
- [A zone lost on real machines](a-zone-lost-on-real-machines.md)
- [Where the time goes, at full size](where-the-time-goes.md)
- [The whole target, in virtual time](the-world-in-virtual-time.md)

## Pages and clients

- [A busy page](a-busy-page.md)
- [A GStreamer player stayed dark after its camera restarted, and froze as it joined](a-gstreamer-player-that-stays-dark.md)
- [A join takes over 2 s (open)](bug-56-slow-joins.md)
- [A page got files of two versions](a-page-of-two-versions.md)
- [A page that has stopped](stopped-pages.md)
- [A path that loses every large packet (partly fixed)](small-mtu.md)
- [A plain page waited out each relay that was paused](a-plain-page-waited-out-paused-relays.md)
- [A player on plain WHEP never learnt of another relay](a-plain-player-knew-one-relay.md)
- [An inspector's page that was opened before any camera knew only its own relay](a-page-that-knew-only-its-own-relay.md)
- [Bug 24: a stale picture was LIVE](bug-24-stale-picture-live.md)
- [Bug 36: a viewer who waited all night stayed dark in the morning](bug-36-a-night-without-video.md)
- [Bug 41: five states that a viewer never left](bug-41-a-viewer-never-recovers.md)
- [Bug 57: a device that decoded too slowly stayed on the top layer](bug-57-a-slow-decoder.md)
- [Carriers into the page](carriers-into-the-page.md)
- [Clients that were given a balancer or an alias](clients-behind-a-balancer.md)
- [Firefox stayed dark long after an outage](firefox-after-an-outage.md)
- [Looking again](looking-again.md)
- [Sharp stills](sharp-stills.md)
- [No save is lost in silence](no-save-is-lost-in-silence.md)
- [Who is worst off, and why](who-is-worst-off.md)
- [A delayed picture](a-delayed-picture.md)
- [A delayed picture by default, and only while it is needed](a-delayed-picture-by-default.md)
- [Late frames went to a relay with no delayed viewer](late-frames-while-a-relay-searches.md)
- [Telemetry inside the frame](telemetry.md)
- [A browser on a poor uplink](a-browser-on-a-poor-uplink.md)
- [A phone that is turned](a-phone-that-is-turned.md)
- [Playing recordings on the page](playing-recordings.md)
- [On plain WHEP, a dead camera in focus kept the wall's others paused](a-dead-camera-paused-a-plain-wall.md)
- [One list of ceilings](one-list-of-ceilings.md)
- [One viewer](one-viewer.md)
- [Quick joins and hops](quick-joins.md)
- [Reasons that claim no more than is known](true-reasons.md)
- [The browser player](browser-player.md)
- [The Go client knew only five relays](five-relays.md)
- [The size of the page's module](module-size.md)
- [A quick first visit](a-quick-first-visit.md)
- [A wall serves its large picture first](a-wall-serves-its-large-picture-first.md)
- [The slowest joins](slow-joins.md)
- [Waits that had no way out](waits.md)

## Tokens, keys and hostile input

- [`token` reported success on a full disk](a-token-on-a-full-disk.md)
- [A bad token displaced a good one](a-bad-token-displaced-a-good-one.md)
- [A credential goes only into a connection that has proved itself](proved-connections.md)
- [Revocation without a leader](revocation.md)
- [Signing in, with nothing of it on a relay](signing-in.md)
- [A link is a stored grant, held on a lease](sharing-one-flight.md)
- [Directing the pilot: the phone remembers, and relays only pass things on](directing-the-pilot.md)
- [A finding is named by its own bytes](findings.md)
- [A starting relay takes no shortcut](no-shortcuts-at-a-start.md)
- [A token opens recordings only of its own span](a-tokens-span.md)
- [A key file that hung stopped sessions from expiring](a-key-file-that-hangs.md)
- [A NATS password reached the log](a-nats-password-in-the-log.md)
- [A relay with no keys ended clients that had others to try](a-relay-with-no-keys-ended-clients.md)
- [A relay with no keys said that it was ready](ready-with-no-keys.md)
- [A release could hold the signing key](a-signing-key-in-the-release.md)
- [A revocation never reached a relay in a container](a-key-file-that-was-mounted-alone.md)
- [A small check drew large answers for ever](large-answers-to-an-address-that-was-left.md)
- [A token for NATS reached the log](a-nats-token-in-the-log.md)
- [A token that came before its key was never tried again](a-token-that-came-before-its-key.md)
- [A token's last session was held by one of no use](a-tokens-last-session.md)
- [Bug 10: one offer cost 0.2 s and 226 MB](bug-10-dear-offers.md)
- [Bug 11: padding had no ceiling](bug-11-padding-has-a-ceiling.md)
- [Bug 12: passwords and stream keys reached the log](bug-12-secrets-in-the-log.md)
- [Bug 1: an honest player with no RTX crashed the relay](bug-01-player-without-rtx.md)
- [Bug 2: a feed that never knew a rate crashed the relay](bug-02-never-knew-a-rate.md)
- [Bug 3: a viewer that wound its report clock crashed the relay](bug-03-a-wound-clock.md)
- [Bug 40: a token that was set during an offer was ignored](bug-40-token-set-during-an-offer.md)
- [Bug 4: a crafted link sent the token to any server](bug-04-token-sent-elsewhere.md)
- [Bug 7: TCP junk closed the sieve, and STUN indications passed it](bug-07-junk-and-the-sieve.md)
- [Bug 8: the module was compressed anew for each request](bug-08-module-compressed-anew.md)
- [Bug 9: one session's reports starved the relay](bug-09-dear-reports.md)
- [Clients took their tokens to a web server that had a relay's old address](tokens-to-a-stranger.md)
- [Clients were sent to a relay with no keys, and gave up](clients-were-sent-to-a-relay-with-no-keys.md)
- [Containing a panic](containing-panics.md)
- [Four things that outlasted their grounds](bug-13-rights-that-outlasted-their-grounds.md)
- [Half a certificate chain was taken for a whole one](half-a-certificate-chain.md)
- [Keys from a pipe were revoked after 4 s](keys-from-a-pipe.md)
- [Places for connections, and the last key](places-and-keys.md)
- [Relays gave the cluster's credentials to a known stranger](credentials-to-a-stranger.md)
- [The operator's page took its token to localhost](the-operators-page-dialled-localhost.md)
- [The page lost a new token that was set during an outage](a-renewal-that-the-page-lost.md)
- [Two tokens were one](two-tokens-that-were-one.md)

## Running a relay

- [A relay answers from the address that was called](the-address-that-was-called.md)
- [`kill -9` of the demo left its relays running](a-killed-demo-left-its-relays.md)
- [A comma in the config file was altered](commas-in-the-config-file.md)
- [A dead relay raised HandshakesFail on all the others](a-dead-peer-failed-our-handshakes.md)
- [A history of viewings, with no database](a-history-of-viewings.md)
- [A log that was not read stopped a relay's housekeeping](a-log-that-is-not-read.md)
- [A relay that had never reached NATS did not say why](a-bus-that-was-never-reached.md)
- [A relay whose machine changed its address took no camera again](a-machine-that-changed-its-address.md)
- [A site whose link had died raised no alert](a-dead-site-raised-no-alert.md)
- [Four wrong answers to operators](what-operators-were-told.md)
- [Operators were told of a picture in the middle of an outage](an-outage-was-called-a-picture.md)
- [NoRoomForAFailure counted seats that nobody could take](seats-that-nobody-could-take.md)
- [The alert for a wrong `--advertise` could not fire](handshakes-that-were-given-up.md)
- [The operator's API left out relays without a word](relays-that-the-operator-did-not-see.md)
- [The relay's shell: HTTP, access and the bus](relay-shell.md)
- [v0.1.0](v0.1.0.md)
- [Webhooks from a cluster with no leader](webhooks.md)
- [What integrators get: an OpenAPI file and an npm package](for-integrators.md)
- [With DNS silent, `/metrics` and a stop waited for NATS](a-relay-waited-for-dns.md)

## Speed

- [A relay takes more viewers than its cores carry](bug-55-more-viewers-than-cores.md)
- [Loops behind one port](loops-behind-one-port.md)
- [A ramp on a full relay](a-ramp-on-a-full-relay.md)
- [Several loops in one relay](several-loops.md)
- [Splitting the endpoint](splitting-the-endpoint.md)
- [Storms of joins](storms-of-joins.md)
- [The WebRTC shell](webrtc-shell.md)
- [What a page costs a relay](what-a-page-costs.md)
- [What a WebSocket costs a relay](what-a-websocket-costs.md)
- [What broke on a crowded relay](a-crowded-relay.md)
- [What each send costs, and what would make it cheaper](each-send.md)
- [A frame at a time](a-frame-at-a-time.md)
- [Quiet viewers, longer turns, and what a busy relay has left](quiet-viewers.md)
- [Wakes, small sends and huge pages](wakes-sends-and-pages.md)
- [What forwarding costs](forwarding-cost.md)

## Saving video

- [`watch --save` emptied an existing recording](bug-05-save-empties-a-recording.md)
- [`watch` and `camera` at the ends of pipes](pipes-that-never-ended.md)
- [A recording's frames waited for the next](frames-that-waited-for-the-next.md)
- [A valid frame ended a recording](bug-06-a-valid-frame-ends-a-recording.md)
- [A whole recording](a-whole-recording.md)
- [After a stall of its disk, a recording did not go on](a-recording-that-did-not-resume.md)
- [Bug 62, in part: a recording declared the base layer's size](bug-62-a-recordings-size.md)
- [Uploading beside live video](uploading-beside-live-video.md)

## The lab and the tests

- [Tests on the real clock that say why they failed](failures-that-say-why.md)
- [A camera for the demo that needs no encoder](demo-footage.md)
- [A check that owes nothing to our emulator](kernel-check.md)
- [A checker that keeps almost nothing](checker-that-streams.md)
- [A stricter checker](a-stricter-checker.md)
- [A test that named the relay failed on a starved host](a-test-that-named-the-relay.md)
- [A test's server dated its pictures ahead](a-test-server-that-dated-ahead.md)
- [Bug 14: the simulator panicked when a WebSocket died in a write](bug-14-socket-dies-in-a-write.md)
- [Bug 63: the test of a picture's true age failed now and then](bug-63-sources-fall-behind.md)
- [Bug 64: a test that went by an unrelated fault's grace](bug-64-the-22nd-schedule.md)
- [Choosing by populations](survey.md)
- [Documents that were false, or had been weakened (partly open)](bug-70-documents-that-were-false.md)
- [Finding a leak that load would hide](soak.md)
- [Judging a real browser](real-browsers.md)
- [On a busy host the drills passed what they had not judged](bug-68-silent-excuses.md)
- [Pinned seeds pass by luck (open)](bug-64-pinned-seeds-pass-by-luck.md)
- [Places in the lab, and figures that excuse nothing](places-in-the-lab.md)
- [Real encoders in the lab](real-encoders.md)
- [Recovery as a property](recovery.md)
- [Tests that had been loosened or deleted](bug-69-tests-that-were-loosened.md)
- [The checker gave two false verdicts](bug-67-two-false-verdicts.md)
- [The checks, side by side](checks-side-by-side.md)
- [The drill, and how far it agrees with the simulator](drill.md)
- [Crowds in a drill](crowds-in-a-drill.md)
- [Charging a simulated relay for its CPU](charging-for-cpu.md)
- [The fixes up to `b42cf987`, and what each cost](fixes-and-their-costs.md)
- [The link model beside the kernel](links-beside-the-kernel.md)
- [The link model](link-model.md)
- [The survey's gate passed wrong pictures](bug-65-the-gate-passed-wrong-pictures.md)
- [Two scenarios passed with no picture at all](bug-66-no-picture-passed.md)
- [Virtual time](virtual-time.md)
- [What the random search found](random-search.md)
- [Where the promises left room](reading-the-promises.md)

## Losses, holes and wrong answers that independent tests found

- ["Confirmed" left out an edge, or a new member](bug-confirmed-without-all.md)
- ["Nobody is publishing", while the spare was](a-spare-was-denied.md)
- [404 for a camera that an edge could not forward](a-camera-that-an-edge-could-not-forward.md)
- [410 for a frame of the live run](a-live-frame-was-called-gone.md)
- [A Ping at a takeover let time go back](a-ping-at-a-takeover.md)
- [A `udp://` camera showed another camera's pictures](udp-took-every-address.md)
- [A backup lost the last piece before a crash](a-backup-lost-the-last-piece.md)
- [A backup spoilt clips](a-backup-spoilt-clips.md)
- [A cache that was slow to read was dropped](a-slow-cache-was-dropped.md)
- [A camera that could not leave a dead proxy was seen nowhere else](a-pull-past-a-dead-proxy.md)
- [A camera that never had a picture was listed after a restart](a-blank-camera-was-listed-after-a-restart.md)
- [A camera that slowed was misdated, or listed as damaged](a-camera-that-slowed.md)
- [A camera with no picture got 201 at one relay and 404 at the rest](an-idle-camera-got-two-answers.md)
- [A camera with no picture was listed after a restart](a-parked-camera-was-listed-after-a-restart.md)
- [A camera's last event stayed false](a-last-event-that-stayed-false.md)
- [A camera's skipped numbers were free](bug-skipped-numbers-were-free.md)
- [A change of address still freezes a far viewer](a-new-address-on-the-base-layer.md)
- [A changeover passed for a source with no video of its own](a-changeover-passed-for-a-source-with-no-video.md)
- [A checksum was not written, and nobody was told](a-checksum-that-was-not-written.md)
- [A clip began, or went on, where no decoder could](a-clip-began-where-no-decoder-could.md)
- [A clip did not answer for the time asked for](a-clip-did-not-answer-for-its-time.md)
- [A clip missed KLV that trailed its picture](a-clip-missed-trailing-klv.md)
- [A clip passed over recorded time in silence](a-clip-passed-over-recorded-time.md)
- [A clip's receipt hid its holes](a-receipt-that-hid-holes.md)
- [A clock that was an hour ahead proved LIVE](live-by-a-clock-from-the-future.md)
- [A cluster that was split in two raised no alert](a-split-raised-no-alert.md)
- [A complete list lacked a camera that was failing over](a-list-lacked-a-moving-camera.md)
- [A confirmed revocation had revoked nothing](bug-the-wrong-thing-was-revoked.md)
- [A connection's first frames got telemetry from their future](a-connections-first-frames-got-later-telemetry.md)
- [A crowd filled its way back at a failover](a-crowd-filled-its-way-back-at-a-failover.md)
- [A crowd that joined while its host was slow stayed a layer low](a-crowd-that-joined-in-trouble.md)
- [A crowd with room only for the base layer is frozen by its ramps](a-thin-crowds-ramps.md)
- [A cut-off clip kept its true name, and a still got another's position](a-clip-under-its-name-too-soon.md)
- [A datagram of MPEG-TS passed for a rival's RTP](mpeg-ts-passed-for-a-rivals-rtp.md)
- [A date in milliseconds ended every relay](bug-a-date-in-milliseconds.md)
- [A dead camera was listed again](a-dead-camera-was-listed-again.md)
- [A dead decoder cost the recording of a source that ffmpeg reads](a-pipes-dead-decoder.md)
- [A dead modem that accepted connections kept a client dark](a-modem-that-answers-tcp.md)
- [A dead proxy raised no alert](bug-a-dead-proxy-raised-no-alert.md)
- [A delayed picture lost a stalled pilot's backlog](a-backlog-was-dropped.md)
- [A delayed viewer could take one publisher's frame for another's](a-delayed-viewer-could-mistake-a-clock.md)
- [A delayed viewer lost the backlog that the next decoder skipped](a-backlog-that-the-next-decoder-skipped.md)
- [A disk from a relay's time alone was trusted](bug-a-lone-disk-in-a-cluster.md)
- [A disk ran out of files](a-disk-ran-out-of-files.md)
- [A disk that left stopped the camera, or could not come back](a-disk-that-left-stopped-the-camera.md)
- [A disk that returned was not written](a-disk-that-returned-was-not-written.md)
- [A disk that was mounted late, with little room, hid the flight beneath it](a-late-disk-with-little-room.md)
- [A disk that was not mounted yet cost the live picture](a-missing-disk-cost-the-live-picture.md)
- [A download outlived its token](bug-a-download-outlived-its-token.md)
- [A drain dropped a stock encoder's camera from complete lists](a-drain-dropped-a-stock-camera-from-lists.md)
- [A failover to a relay that reads its reports late](a-failover-to-a-relay-that-reads-late.md)
- [A far namesake darkened a camera that was near](a-far-namesake-darkened-a-near-camera.md)
- [A far stock spare took the name from a main that was no further](a-far-stock-spare-outranked-its-main.md)
- [A far viewer froze at each try for the top layer](a-far-viewer-kept-trying.md)
- [A far viewer's credit outlived a queue that crept](a-credit-outlived-a-creeping-queue.md)
- [A file that could not be opened was overwritten](an-unreadable-file-was-overwritten.md)
- [A first decoder that started late skipped to a later keyframe](a-first-decoder-that-started-late.md)
- [A first relay that could not ask stopped all events](a-judge-that-could-not-ask.md)
- [A flaw fixed the first piece's date too soon](a-flaw-fixed-the-first-pieces-date.md)
- [A flight on another card was a hole](a-flight-on-another-card-was-a-hole.md)
- [A frame that was sharpened, and then saved, had an earlier frame's position](a-sharpened-still-had-an-earlier-position.md)
- [A frame with a large SEI vanished](a-large-sei-lost-its-frame.md)
- [A gateway deleted pieces that it had yet to check](a-piece-was-deleted-before-it-was-checked.md)
- [A gateway did not find a restored camera](a-gateway-did-not-find-a-restored-camera.md)
- [A gateway did not start while its disk was stalled](a-gateway-waited-for-its-disk.md)
- [A gateway forgot that a pilot was late](a-gateway-forgot-lateness.md)
- [A gateway opened its list of revoked keys once, and waited for that without end](bug-a-gateway-tried-its-disk-once.md)
- [A gateway read its TLS files by a rule of its own](bug-a-gateways-tls-files.md)
- [A gateway whose new token was refused heard of no revocation](bug-a-refused-token-stopped-revocations.md)
- [A gateway would not wait for its disk](a-gateway-would-not-wait-for-its-disk.md)
- [A gateway's newest still was 44 s old](a-newest-still-that-was-old.md)
- [A healthy edge was silent on later pages](an-edges-probe-left-a-row.md)
- [A healthy source with much jitter stayed dark](a-source-with-much-jitter-stayed-dark.md)
- [A history that was restored slowly under a running relay was dropped](a-slow-restore-of-the-history.md)
- [A history was complete after its file had been replaced](a-file-replaced-under-its-relay.md)
- [A hole was listed over recorded video](a-hole-over-recorded-video.md)
- [A jump within a backlog misdated earlier frames](a-jump-within-a-backlog.md)
- [A key that had left the JWKS stayed trusted](bug-a-withdrawn-key-stayed.md)
- [A key that was pasted twice was logged whole](bug-a-key-pasted-twice.md)
- [A keyframe was given parameter sets whose successors were lost](parameter-sets-that-were-lost.md)
- [Parameter sets are asked for, and never lent across a loss](parameter-sets-by-fir.md)
- [A kill on a full or slow disk cost many seconds](a-kill-on-a-full-or-slow-disk.md)
- [A late main took the name from its spare at each move, and for a delayed viewer](a-late-main-took-the-name-at-each-move.md)
- [A layer with one packet in a frame freezes at a run of losses (open)](a-layer-of-one-packet-a-frame.md)
- [A link that was opened while a recording played showed the old camera](a-link-was-written-over.md)
- [A list of nothing did not say so](a-list-of-nothing.md)
- [A list that named a pipe was played as a recording](a-list-that-named-a-pipe.md)
- [A list that was copied back slowly was dropped](bug-a-slow-restore-was-dropped.md)
- [A long list never crossed a thin link](bug-a-long-list-on-a-thin-link.md)
- [A loss between two pieces was "not known"](a-loss-between-pieces-was-not-known.md)
- [A loss just before a keyframe that is no IDR picture was shown](a-loss-before-a-keyframe-that-is-no-idr.md)
- [A lossy WebSocket froze when a token that had been renewed expired](a-renewal-froze-a-websocket.md)
- [A lossy WebSocket left a healthy relay, while video came on its subflows](a-lossy-websocket-left-a-healthy-relay.md)
- [A lost keyframe passed for a pause, and a pause for one](the-list-of-references-shows-a-keyframe.md)
- [A lost keyframe, or a loss among uneven timestamps, passed unseen](a-lost-keyframe-passed-unseen.md)
- [A lost relay's last event stood for good](a-lost-relays-last-event-stood.md)
- [A lower rank could keep a higher one off its camera](bug-a-lower-rank-darkened-a-higher.md)
- [A main publisher that was too late kept its spare dark](a-late-main-darkened-its-spare.md)
- [A merge wrote through a link](a-merge-wrote-through-a-link.md)
- [A multicast group was not joined again](a-multicast-group-was-not-joined-again.md)
- [A name got 404 while its spare was publishing on an edge](a-spare-on-an-edge-was-denied.md)
- [A name was denied while its two publishers on one edge changed places](a-takeover-on-an-edge-was-denied.md)
- [A page sent its token to whatever took its relay's port](bug-a-page-sent-its-token-to-the-next-server.md)
- [A panic over an offer or a peer's message would have ended every relay](bug-a-panic-that-every-relay-would-meet.md)
- [A pause passed for a lost keyframe](a-pause-passed-for-a-lost-keyframe.md)
- [A pause that timestamps leave out misdated all after it](a-pause-that-timestamps-leave-out.md)
- [A peer's empty record failed a search of the history](a-part-with-no-spans.md)
- [A picture with one intra slice passed for a keyframe](one-intra-slice-passed-for-a-keyframe.md)
- [A piece that followed a stall did not play by itself](a-piece-after-a-stall-did-not-play.md)
- [A pilot who called again over a longer link stayed dark](a-longer-link-was-counted-twice.md)
- [A pilot's new call dropped what the old one had delivered](a-pilots-new-call-dropped-the-old.md)
- [A pipe with sparse timestamps was garbled](a-pipe-with-sparse-timestamps.md)
- [A pipe's writer was hung up on when its sound outlasted its video](sound-that-outlasts-its-video.md)
- [A player that was given another cluster kept showing the first](a-player-kept-its-old-cluster.md)
- [A player that was set before its module loaded showed the wrong camera](a-player-that-was-set-before-it-loaded.md)
- [A playlist lost pictures with its decoder, and at a stop](a-playlists-dead-decoder.md)
- [A playlist's frames are dated by when ffmpeg asked for them](a-playlist-is-dated-by-when-it-is-asked.md)
- [A policer's bucket passed for room for a whole crowd](a-bucket-passed-for-room-for-all.md)
- [A position that was matched only by arrival did not say so](a-match-by-arrival-was-not-said.md)
- [A publisher on a busy host shed its top layer, on a link with room](a-busy-host-shed-a-resting-layer.md)
- [A publisher's Still ran after Close](still-ran-after-close.md)
- [A pull did not get through a narrow path](a-pull-behind-a-narrow-path.md)
- [A quarter of a WHIP encoder's picture was delivered as whole](a-marker-after-every-slice.md)
- [A queue that stood before a pipe's decoder was not counted](a-queue-before-a-pipes-decoder.md)
- [A queue that stood in the decoder from the first was not counted](a-queue-in-the-decoder.md)
- [A rank's seal never expired](bug-a-seal-never-expired.md)
- [A real outage cost what the camera had queued](an-outage-cost-what-was-queued.md)
- [A receiver kept a false state after a refusing firewall, a pause or a restart](a-refusal-passed-for-a-death.md)
- [A recorded camera that serves one client stayed dark once its session was silent](a-one-client-camera-is-not-called-again.md)
- [A recording gateway hung up at a change of codec](a-gateway-hung-up-at-a-change-of-codec.md)
- [A relay that had its CPU back refused every viewer for 25 s](an-idle-relay-refused-viewers.md)
- [A relay that had lost most of its CPU was dark for 25 s](a-starved-relay-was-slow-to-shed.md)
- [A relay that had not found its cluster spoke for it](a-cluster-of-one.md)
- [A relay that was back from a cut did not know of a new one](a-healed-relay-did-not-know-a-new-one.md)
- [A relay that was short of CPU went dark for all, and shed nobody](a-starved-relay-shed-nobody.md)
- [A relay whose disk hung never ended](a-stop-that-waited-for-its-disk.md)
- [A relay with two names counted twice](a-relay-with-two-names-counted-twice.md)
- [A removal that a peer ignored, and a full disk with no alert](a-removal-that-a-peer-ignored.md)
- [A removed relay's alias hid its replacement](a-removed-relays-alias-hid-its-replacement.md)
- [A renewal by plain HTTP was passed on](bug-a-plain-renewal-was-passed-on.md)
- [A repeated KLV packet was new again after a redial](repeated-klv-was-new-after-a-redial.md)
- [A repeated packet, or a post that had waited, passed for a new position](old-telemetry-passed-for-new.md)
- [A reserve that had been used never came back](a-reserve-never-came-back.md)
- [A restart forgot who was removed or retired](a-restart-forgot-who-had-left.md)
- [A restart let a postdated token escape its name](bug-a-restart-let-a-postdated-token-escape.md)
- [A restarted sender was swallowed, or misdated](a-restarted-sender-was-swallowed.md)
- [A restarted stock encoder stayed displaced](a-restarted-encoder-stayed-displaced.md)
- [A restore under a running relay undid revocations](bug-a-restore-undid-revocations.md)
- [A revoked key wrote into its camera's recording](bug-a-revoked-key-was-recorded.md)
- [A revoked key's video stayed in the store](bug-revoked-video-stayed-in-the-store.md)
- [A revoked key's video stayed, on a disk that was new or full](bug-revoked-video-on-a-failing-disk.md)
- [Relays served a revoked key's video until its gateway marked it](bug-relays-served-revoked-video.md)
- [A revoked key's video stayed, or came back](bug-revoked-video-stayed.md)
- [A revoked name and rank kept a camera](bug-a-revoked-name-kept-its-camera.md)
- [A rollback hid pieces](a-rollback-hid-pieces.md)
- [A rollback set good video aside](a-rollback-set-good-video-aside.md)
- [A search by camera joined two visits](a-search-by-camera-joined-two-visits.md)
- [A sender in another format lost its first seconds over UDP](a-new-senders-start-was-lost.md)
- [A silence over UDP cost the recording its frames until the next keyframe](a-silent-udp-port-was-closed.md)
- [A slow MJPEG camera with bare newlines was dark](slow-mjpeg-with-bare-newlines.md)
- [A slow WHIP encoder stayed dark](a-slow-whip-encoder-was-dark.md)
- [A slow camera was LIVE past the deadline](a-slow-camera-was-live-past-the-deadline.md)
- [A slow camera was all holes](a-slow-camera-was-all-holes.md)
- [A slow camera's viewers lost their layer, or never had it](slow-cameras-lost-their-layer.md)
- [A slow viewer in an office changed layer every 10 to 20 s](a-slow-viewer-in-an-office.md)
- [A slow viewer took the office's level for its own](a-level-that-was-only-watched.md)
- [A small step in the timestamps misdated a recording](a-small-step-misdated-a-recording.md)
- [A source that sends in bursts is dark for its first 12 s](a-source-in-bursts-was-slow-to-be-shown.md)
- [A stall cost the recording all that was queued](a-stall-cost-the-recording.md)
- [A stall of over 4 s cost a delayed picture the start of its backlog](a-long-stall-cost-a-delayed-picture.md)
- [A stalled disk ended a gateway of many cameras](bug-a-stalled-disk-took-every-thread.md)
- [A stalled store kept a relay from starting](a-stalled-store-kept-a-relay-down.md)
- [A still at an edge froze other cameras' viewers](a-still-froze-an-edge.md)
- [A still that a proxy refused was blamed on the camera](a-proxy-refused-a-still.md)
- [A still trickled over an idle link](a-still-trickled-over-an-idle-link.md)
- [A still was lost to a paused relay, once its player had turned to another camera](a-still-waited-for-a-paused-relay.md)
- [A stock player's failover takes over 3 s](stock-players-fail-over-by-themselves.md)
- [A stop lost what had reached the machine](what-srt-holds-at-a-stop.md)
- [A store that stalled or stumbled stopped everything](a-store-that-stalls-or-stumbles.md)
- [A store was called at another host than its URL had](a-store-was-called-at-another-host.md)
- [A stranger's connections kept pilots out](bug-a-stranger-kept-pilots-out.md)
- [A stream key that was revoked from a clock that is ahead kept its video](bug-a-keys-revocation-was-dated-ahead.md)
- [A stream that followed a container was read away](a-stream-that-followed-a-container.md)
- [A tap on + showed its tick only seconds later](a-tap-showed-no-tick.md)
- [A test killed the page's relay before the controls had come](a-test-killed-the-pages-relay-too-soon.md)
- [A test took a replaced decoder for a caller that was kept out](a-replaced-decoder-passed-for-a-caller-kept-out.md)
- [A thin bare stream that was joined midway was dark for minutes](a-thin-bare-stream-joined-midway.md)
- [A thin member's pulls from several relays flapped](a-thin-members-pulls-flapped.md)
- [A token's expiry erased the picture and its past](a-denial-erased-the-past.md)
- [A very small tile gave no reason for being dark](a-small-tile-gave-no-reason.md)
- [A viewer behind a cut stayed dark beside lent seats](bug-a-lent-seat-behind-a-cut.md)
- [A viewer that was revoked behind a cut drew the camera away](a-revoked-viewer-beyond-a-cut.md)
- [A viewer's DTLS handshakes could take gigabytes](bug-a-handshake-held-megabytes.md)
- [A viewing had time that was not watched](time-that-was-not-watched.md)
- [A waiting encoder's parameter sets were dropped with its pictures](parameter-sets-that-were-dropped.md)
- [A wrong clock expired new video](a-wrong-clock-expired-new-video.md)
- [AV1's decoder held a picture for each thread](av1s-decoder-held-pictures.md)
- [AV1's keyframes were judged by their sequence header](av1-keyframes-were-judged-by-their-header.md)
- [After a reconnect, a clip had positions from 22 s before](positions-from-before-a-reconnect.md)
- [After a restart of all, a complete list lacked a camera that only a peer's disk had](a-list-did-not-heed-a-peers-disk.md)
- [All of a gateway's uploads shared 16 Mbps](a-gateways-uploads-shared-16-mbps.md)
- [All relays were cut off from each other (in part)](all-relays-cut-off.md)
- [An SRT call whose numbers jumped was never closed](bug-an-srt-call-that-never-closed.md)
- [An edge and a member that could never be heard were awaited for good](bug-phantoms-in-the-state-file.md)
- [An edge beyond a round trip of 900 ms could pull nothing](a-far-edge-could-not-pull.md)
- [An edge confirmed what the loss of one disk could undo](bug-an-edge-confirmed-too-soon.md)
- [An edge could begin nothing once the relays of its `--upstream` were dead](an-edge-was-dark-without-its-named-relays.md)
- [An edge forgot what was revoked there](bug-an-edge-forgot-its-own-revocation.md)
- [An edge kept asking a relay that was cut off from its cluster](an-edge-kept-asking-a-cut-off-relay.md)
- [An edge kept cameras that its new token did not name](bug-an-edge-outlived-its-wider-token.md)
- [An edge lost the cameras of the side that it had left](an-edge-lost-the-side-that-it-left.md)
- [An edge misjudged the cluster's publisher of the same name](an-edge-misjudged-its-namesake.md)
- [An edge never left a far or thin relay](an-edge-took-the-long-way.md)
- [An edge said "nothing is coming" of a late camera](an-edge-did-not-know-of-lateness.md)
- [An edge sent `camera.down` for a camera that it was showing](an-outranked-camera-was-called-down.md)
- [An edge showed its own camera in place of a higher rank](an-edge-hid-a-higher-rank.md)
- [An edge showed the earlier of two equal publishers](an-edge-showed-the-earlier-of-two-equals.md)
- [An edge stayed dark beside the cluster's spare](an-edge-stayed-dark-beside-a-spare.md)
- [An edge was forgotten when one of its two tokens was revoked](an-edge-with-two-tokens.md)
- [An edge's cameras stayed a layer low on a wide link](two-cameras-voided-each-others-probes.md)
- [An edge's complete list was 11 s old](an-edges-list-was-old.md)
- [An edge's seats kept `NoRoomForAFailure` quiet](an-edges-seats-hid-a-full-cluster.md)
- [An export ended a search of the history](an-export-ended-a-search.md)
- [An old disk's word of a removal was trusted](bug-an-old-removal-was-trusted.md)
- [An old disk, or an empty key file, made all forget an edge](a-silent-edge-was-forgotten.md)
- [An old keyframe was the "exact" newest still](an-old-keyframe-was-the-newest-still.md)
- [An old or empty disk undid a revocation](bug-an-old-disk-undid-a-revocation.md)
- [An unwatched gateway lists a cut-off picture as sound](an-unwatched-gateway-reads-no-bits.md)
- [An upload passed over pieces](upload-passed-over-pieces.md)
- [An upload was given up while it was on its way](an-upload-was-given-up-on-its-way.md)
- [Another user of the machine could take a RIST source](bug-another-user-took-a-rist-source.md)
- [Backups of most relays, beside one that had said goodbye](backups-and-goodbyes.md)
- [Bare H.264 in a pipe was dark for good after a silence](bare-h264-was-dark-after-a-silence.md)
- [Cameras that ffmpeg plays were dark](cameras-that-ffmpeg-plays.md)
- [Cameras that nobody watched filled an edge's link](unwatched-cameras-filled-an-edge.md)
- [Cameras were denied after a restart of their relays](cameras-were-denied-after-a-restart.md)
- [Choosing a delayed picture erased the last 30 s](a-delay-erased-the-past.md)
- [Chromium cannot play a recording of open GOPs](chromium-cannot-play-open-gops.md)
- [Claims matched in any case](bug-claims-in-any-case.md)
- [Clocks that left a healthy source dark](clocks-that-left-a-source-dark.md)
- [Containing a camera's panic could end the relay](bug-containment-that-could-kill.md)
- [Decoders that died slowly, or often, cost a recorded source its connection](decoders-that-died-slowly-or-often.md)
- [Events waited behind hung ones, or on a dead connection](events-behind-hung-ones.md)
- [Every lead of access, and its outcome](leads-of-access-that-were-left.md)
- [FLV in a pipe was dark for good after new settings](flv-in-a-pipe-stayed-dark.md)
- [FLV was dark for what its first header did not say](flv-and-what-its-header-did-not-say.md)
- [Firefox with no default route was dark](firefox-with-no-route-was-dark.md)
- [Folded or anchored YAML was misread](bug-yaml-was-misread.md)
- [Four goroutines had no containment](bug-goroutines-with-no-containment.md)
- [Four healthy sources stayed dark](healthy-sources-that-stayed-dark.md)
- [Frames had positions from across a step, or from before a stall](positions-from-across-a-step.md)
- [Frames had the wrong layer's number around a change](frames-with-a-wrong-layer.md)
- [Frames were dated after they came](frames-were-dated-after-they-came.md)
- [Frames with no timestamp kept a time that had proved wrong](written-frames-are-dated-again.md)
- [Frames with no timestamps were misdated, or hung up on](frames-with-no-timestamps-were-misdated.md)
- [Garbled pictures were listed as sound](garbled-pictures-were-listed-as-sound.md)
- [Giving a relay `--state-dir` lost its history and events](a-new-state-directory-lost-the-old.md)
- [History was lost to replacements, and to many restarts](history-was-not-copied-again.md)
- [KLV in RTSP led its picture](klv-in-rtsp-led-its-picture.md)
- [KLV was lost beside sound, or if it was split](klv-beside-sound-or-split.md)
- [KLV with no usable timestamp lagged by its link's delay](klv-lagged-by-its-links-delay.md)
- [KLV's time lacked its leap seconds](klv-time-lacked-its-leap-seconds.md)
- [Keys that may not list never uploaded a damaged piece](a-damaged-piece-was-not-uploaded.md)
- [Late frames of a pipe were not recorded](late-frames-of-a-pipe.md)
- [Late pictures and dark sources that stay as they are](late-and-dark-cases-gone-through.md)
- [Late video got another moment's KLV](late-video-got-another-moments-klv.md)
- [Limiting a wall's quality froze its main picture](a-limit-passed-for-room.md)
- [Lists lacked a camera that began just after its relay had lost NATS](every-list-asks.md)
- [Lost B-frames lay before their hole](lost-b-frames-lay-before-their-hole.md)
- [Many pieces that kept failing held up all others](failing-pieces-held-up-all-others.md)
- [Most relays paused beside an upload](most-relays-paused-beside-an-upload.md)
- [NUT over UDP was shown garbled](nut-in-datagrams.md)
- [NUT passed for MPEG-TS, and its writer was hung up on](nut-passed-for-mpeg-ts.md)
- [Newcomers take the seats that are kept for a failover: still open](kept-seats-that-newcomers-take.md)
- [No webhook came while two relays could not reach the receiver](only-two-relays-sent-webhooks.md)
- [On a full gateway, a pilot who called again lost the picture](a-redial-lost-its-cores.md)
- [One address behind a local proxy could take every connection](bug-connections-through-a-proxy.md)
- [One address had no limit behind a local proxy](bug-a-flood-through-a-proxy.md)
- [One camera's upload froze another's picture](one-cameras-upload-froze-another.md)
- [One early keyframe made a healthy source freeze again and again](one-early-keyframe-darkened-jitter.md)
- [One flipped bit, or one wrong clock, erased the history](one-bit-erased-the-history.md)
- [One hold-up in RTMP's handshake was the round trip for good](an-rtmp-handshake-that-was-held-up.md)
- [One lost SYN put a WebSocket on the metered path](a-lost-syn-chose-the-metered-path.md)
- [One nested command ended a gateway](bug-a-nested-rtmp-command.md)
- [One odd PEM block kept a removed key trusted](bug-an-odd-pem-block-kept-a-key.md)
- [One piece vouched for all before it](one-piece-vouched-for-all.md)
- [One pilot could take a gateway's memory, or its SRT port](bug-one-pilot-took-a-gateway.md)
- [One take's holes were hidden by another, or laid on it](one-takes-holes-were-anothers.md)
- [One thin camera took the top layer from a whole edge](one-thin-camera-capped-an-edge.md)
- [One token with no `sessions` kept all others off a relay](bug-one-token-filled-a-relay.md)
- [One token's cameras stopped everybody's video](bug-one-tokens-cameras-took-a-loop.md)
- [Our own hang-up misdated late video](our-own-hang-up-misdated-late-video.md)
- [Overload hid the cause that no faster core would mend](overload-hid-the-true-cause.md)
- [Pages listed a relay twice](pages-listed-a-relay-twice.md)
- [Passing through stopped and started at each intra picture](pass-through-flapped.md)
- [Pictures of MPEG-TS with no timestamp shared the last one's](pictures-with-no-timestamp.md)
- [Pictures with no timestamps were misdated when their rate changed](counted-pictures-were-misdated.md)
- [Pieces stayed hidden beneath a mount point](pieces-stayed-beneath-a-mount-point.md)
- [Pipes whose parameter sets were out of reach](pipes-whose-headers-were-out-of-reach.md)
- [Positions were matched before a frame's time was final](positions-were-matched-too-soon.md)
- [Posted positions went by another date than the recording's](positions-by-another-date-than-the-recordings.md)
- [RIST's buffer died with its receiver](a-dead-rist-receiver.md)
- [RTMP ended at a high chunk stream, or after 4 h 40 min](bug-rtmp-chunks.md)
- [Reading back starved the upload](reading-back-starved-the-upload.md)
- [Recordings did not play in Firefox, stuck at holes, and lost their place](recordings-in-firefox.md)
- [Recovery cut off sound video](recovery-cut-off-sound-video.md)
- [Renew forgot a good token](renew-forgot-a-good-token.md)
- [Repairs kept a thin link overflowing](repairs-kept-a-thin-link-full.md)
- [Repeated padding used an SRTP nonce twice](bug-a-nonce-used-twice.md)
- [Restarts lost the events that were waiting](restarts-lost-waiting-events.md)
- [Revoking a name again ended its new token](bug-revoking-again.md)
- [Revoking at an edge sent it an operator's token for the cluster](bug-an-edge-was-sent-the-clusters-token.md)
- [SRT by the guide's URL repaired nothing](srt-repaired-nothing.md)
- [SRT lost the end of a flight](srt-lost-the-end-of-a-flight.md)
- [SRT's recordings were dated late by its latency](srt-recordings-were-dated-late.md)
- [SRT's round trip was read too early](srts-round-trip-was-read-early.md)
- [Saved output was not synced](saved-output-was-not-synced.md)
- [Settings after an empty YAML document were ignored](bug-settings-after-an-empty-document.md)
- [Signing in again lost the wall](signing-in-again-lost-the-wall.md)
- [Sixteen stills cut a relay off from its peer](stills-took-a-peers-connections.md)
- [Slow MJPEG with no lengths was older than was said](jpeg-with-no-length.md)
- [Small faults of settings and commands](bug-small-faults-of-access.md)
- [Some files did not loop whole](files-that-did-not-loop-whole.md)
- [Sources with no timestamps are still misdated](untimed-sources-in-bursts.md)
- [Stock encoders that were dark until they were restarted](stock-encoders-dark-until-restarted.md)
- [Tests under several times their load](tests-under-several-times-their-load.md)
- [The browser's player forgot a good token for one that came too soon](the-page-forgot-a-good-token.md)
- [The camera's unit stopped when its ffmpeg ran out of memory](a-unit-stopped-with-its-ffmpeg.md)
- [The cluster spoke for an edge by its last report](the-cluster-trusted-an-edges-last-report.md)
- [The history called a base layer good](a-base-layer-called-good.md)
- [The known breaks of the first three promises, and what was tried](the-first-three-promises.md)
- [The last good copy was deleted or overwritten](the-last-good-copy-was-deleted.md)
- [The leads of pictures, ages and positions that were left](leads-of-pictures-that-were-left.md)
- [The leads of recording that were left](leads-of-recording-that-were-left.md)
- [The leads of the design, the core and the operator's tools, and their outcomes](leads-of-the-core-that-were-left.md)
- [The list of viewers hid a silent relay's](viewers-of-a-silent-relay.md)
- [The live decoder decided what was recorded](the-decoder-decided-what-was-recorded.md)
- [The live encoder decided what was recorded](the-live-encoder-decided-what-was-recorded.md)
- [The operator's page had a sixth of the round trip, and plots that stood still](an-operator-was-told-a-short-round-trip.md)
- [The operator's page left a healthy relay, and the tutorial's pages died with theirs](the-operators-page-left-a-healthy-relay.md)
- [The page called a small picture sharp](sharp-was-said-of-another-frame.md)
- [The page of recordings showed another shape, frame or take](a-recording-in-another-shape.md)
- [The page of recordings stopped at a lost picture](the-page-stopped-at-a-lost-picture.md)
- [The page of recordings, and keyframes that are no IDR pictures](the-page-and-keyframes-that-are-no-idr.md)
- [The page of recordings, with VP9, open GOPs and pixels that are not square](the-page-of-recordings-and-odd-sources.md)
- [The page said "Saved" of files that Chromium had dropped](the-page-saved-only-ten-files.md)
- [The piece that was open at a revocation kept the rest of its video](bug-the-open-piece-kept-revoked-video.md)
- [The plain player saved a black frame as the camera's](a-plain-player-saved-a-black-frame.md)
- [The shipped unit killed the relay as it started](bug-unit-kills-the-relay.md)
- [Three complete lists of viewers that were false](answers-from-samples.md)
- [Three faults that kept an agent from starting to record](an-agent-would-not-start-to-record.md)
- [Three losses switched the check for missing pictures off](three-losses-switched-a-check-off.md)
- [How many clients a camera serves](how-many-clients-a-camera-serves.md)
- [A device's dead decoder](a-devices-dead-decoder.md)
- [KLV that is not proved to be this camera's, or new](klv-that-is-not-proved.md)
- [Video that was dropped in silence](video-that-was-dropped-in-silence.md)
- [Withholding after any gap that could have held a reference picture](withholding-after-any-gap.md)
- [Three untruths of a recording that had been copied](copies-of-a-recording-told-untruths.md)
- [Timestamps that began again froze a gateway's picture later](timestamps-that-began-again-froze-a-gateway.md)
- [Timestamps that ran fast misdated a recording](timestamps-that-ran-fast.md)
- [Turning to another camera lost the sharp still that was being saved](a-still-was-lost-with-its-player.md)
- [Two publishers on one edge were not contested in the cluster](two-publishers-on-one-edge.md)
- [Two relays sent video to a lossy WebSocket at a hop](two-feeds-at-a-hop.md)
- [Two searches that were given up, and left a viewer low](searches-that-were-given-up.md)
- [Two sensors' KLV was merged](two-sensors-klv-was-merged.md)
- [Two slow viewers outvoted their office](slow-viewers-outvoted-their-office.md)
- [Two units shared a directory](two-units-shared-a-directory.md)
- [Two ways in which a gateway lost video to its disk](a-gateway-lost-video-to-its-disk.md)
- [Uploads were slow, and out of order, after refused keys](uploads-were-slow-after-refused-keys.md)
- [Valid video was not recorded](valid-video-was-not-recorded.md)
- [Viewers as the messengers of a split (not taken)](viewers-as-the-messengers-of-a-split.md)
- [Saying that it is not known whether a name is contested](contested-is-not-known.md)
- [The large segments that a waking relay sent to viewers who had left](large-segments-on-waking.md)
- [Viewers who share a policer but no address freeze each other: still open](a-shared-policer-with-no-address.md)
- [Webhooks fell ever later while the first relay could not reach the receiver](webhooks-fell-ever-later.md)
- [What an edge had revoked before its upgrade had no copy](bug-an-edges-older-revocations-had-no-copy.md)
- [What fails when the drills have only three cores](drills-on-three-cores.md)
- [What still keeps viewers dark or far away, and what was tried](what-still-keeps-viewers-dark.md)
- [What the fixes of the live picture cost the populations](what-the-live-fixes-cost.md)
- [While a peer was silent, ffmpeg by WHIP was dark for 10 to 12 s](a-silent-peer-darkens-ffmpeg.md)
- [Whose backlog outlives a restart](whose-backlog-outlives-a-restart.md)
- [`camera.up` for a dead camera, and `camera.down` for a watched one](up-for-a-dead-camera.md)
- [`watch --save` hid its last hole, and called a refusal bad input](a-saved-picture-hid-its-last-hole.md)
- [`watch --save` with no camera saved nothing, and exited with 0](a-watch-with-no-camera-saved-nothing.md)
- [ffmpeg's first keyframe by WHIP is too old to show (open)](ffmpegs-first-keyframe-is-late.md)
- [systemd gave the gateway up for good](bug-a-unit-was-given-up.md)
- [A blank credentials file stopped the agent](a-blank-credentials-file-stopped-the-agent.md)
- [A clip hid what came too late for it](a-clip-hid-what-came-too-late-for-it.md)
- [A long export left out later takes](a-long-export-left-out-later-takes.md)
- [A second merge kept a short piece](a-second-merge-kept-a-short-piece.md)
- [A store ignored a conditional write](a-store-ignored-a-conditional-write.md)
- [MPEG video of two sizes was one clip](mpeg-of-two-sizes-was-one-clip.md)
- [A backup doubled frames that were dated anew](a-backup-doubled-frames-that-were-dated-anew.md)
- [A source with a frame in 3 s or more stayed dark](a-camera-slower-than-its-decoders-patience.md)
- [A recorded file began again when its decoder died](a-files-dead-decoder.md)
- [A full gateway hung up on a punctual pilot](a-full-gateway-hung-up-on-a-punctual-pilot.md)
- [A posted name hid KLV's value](a-posted-name-hid-klvs-value.md)
- [A run passed without its relays' record](a-run-passed-without-its-relays-record.md)
- [A still froze video that another relay sent on its link](a-still-froze-another-relays-video.md)
- [A URL such as `ftp://` lost frames with its decoder, and at a stop](a-url-that-only-ffmpeg-reads.md)
- [A viewing's id named another viewing](a-viewings-id-named-another.md)
- [A check confirmed a name's older revocation](bug-a-check-confirmed-an-older-revocation.md)
- [A full gateway refused an unwatched pilot's next call](bug-a-full-gateway-refused-a-redial.md)
- [A revocation was confirmed onto a bare mount point](bug-a-revocation-saved-beneath-a-mount.md)
- [FLV's new header was missed if HTTP cut it into chunks](flvs-header-in-chunks.md)
- [A frozen position stayed fresh if two packets were repeated in turn](klv-that-was-repeated-in-turn.md)
- [Two takes passed for neighbours](two-takes-passed-for-neighbours.md)
- [One wrong clock misdated a camera's webhooks for good](webhooks-were-dated-ahead.md)
- [A closed reader or terminal killed `watch --save`](a-closed-reader-killed-a-saved-picture.md)
- [The history called a dark picture good](a-dark-picture-was-called-good.md)
- [A dead camera in focus kept a wall's small pictures paused](a-dead-camera-kept-a-wall-paused.md)
- [A main that could not hear kept its spare off](a-deaf-main-kept-its-spare-off.md)
- [With `--max-asymmetry`, a far viewer's failover took 3 to 8 s](a-failover-that-needs-a-credit.md)
- [A forwarder's queue was given up after a minute](a-forwarders-queue-was-given-up.md)
- [A flight's last frame was lost with exit status 0](a-last-frame-was-lost-with-status-0.md)
- [A loss of power with a lost disk could list a false hole](a-loss-of-power-made-a-false-hole.md)
- [A second lost relay, beside an upload, cost over 3 s](a-second-loss-beside-an-upload.md)
- [A stream of under 4 kB that followed a container was not recorded](a-short-stream-after-a-container.md)
- [A slow first queue had positions from after its frames were taken](a-slow-queue-had-later-positions.md)
- [A still crawled beside a download, on a link with no video](a-still-crawled-beside-a-download.md)
- [A namesake whose video could not cross darkened an edge's camera](a-thin-namesake-darkened-an-edge.md)
- [A full gateway darkened a watched camera whose pictures grew](bug-a-full-gateway-darkened-a-camera-that-grew.md)
- [A stream key in capitals was refused as an SRT passphrase](bug-a-passphrase-in-capitals.md)
- [An answer that could not be encoded was an empty success](bug-an-answer-that-could-not-be-encoded.md)
- [Six older plans of faults, run again](six-older-plans-run-again.md)
- [Do packets leave a loaded relay over 400 ms old?](whether-packets-leave-late.md)
- [FLV by HTTP was recorded two frames early](a-margin-was-taken-off-a-recordings-times.md)
- [AVI in datagrams hid lost pictures](avi-hid-lost-pictures.md)
- [After a stall, pictures with no timestamps passed for fresh](pictures-dated-by-arrival-after-a-stall.md)
- [The history called a varying frame rate lost](a-varying-rate-was-called-lost.md)
- [State when each frame arrived](when-each-frame-arrived.md)
