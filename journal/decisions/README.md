# Index of decisions

`scripts/journal-index` writes this list. [The journal](../README.md) says what each part covers.

## access

- [A store that is not what it seems](access/a-store-that-is-not-what-it-seems.md)
- [A token opens recordings only of its own span](access/a-tokens-span.md)
- [Containing a panic](access/containing-panics.md)
- [Directing the pilot: the phone remembers, and relays only pass things on](access/directing-the-pilot.md)
- [A finding is named by its own bytes](access/findings.md)
- [A starting relay takes no shortcut](access/no-shortcuts-at-a-start.md)
- [A credential goes only into a connection that has proved itself](access/proved-connections.md)
- [Revocation without a leader](access/revocation.md)
- [A link is a stored grant, held on a lease](access/sharing-one-flight.md)
- [Signing in, with nothing of it on a relay](access/signing-in.md)
- [Signing out](access/signing-out.md)

## ages

- [A far viewer is tested before it climbs](ages/a-far-viewer-is-tested-before-it-climbs.md)
- [Ask through: no pause of a relay understates an age](ages/ask-through.md)
- [Far viewers: crediting the way back](ages/asymmetry.md)
- [A frame's age, when no two clocks agree](ages/frame-age.md)
- [Acting on a late frame before it is late](ages/late-frames.md)
- [How much playout delay the browser player spends](ages/playout-delay-in-the-browser.md)
- [How much delay the Go viewer spends](ages/playout-delay-in-the-go-viewer.md)
- [What an age is measured from, and whose frame it is](ages/what-an-age-is-measured-from.md)
- [State when each frame arrived](ages/when-each-frame-arrived.md)
- [Do packets leave a loaded relay over 400 ms old?](ages/whether-packets-leave-late.md)

## cameras

- [A still scene on a thin uplink](cameras/a-still-scene-on-a-thin-uplink.md)
- [The camera agent](cameras/camera-agent.md)
- [A picture is damaged until it is proved whole](cameras/damaged-until-proved-whole.md)
- [Files that a decoder misreads are fed to it as units](cameras/files-that-a-decoder-misreads.md)
- [How many clients a camera serves](cameras/how-many-clients-a-camera-serves.md)
- [One pipeline for every live source](cameras/one-pipeline.md)
- [Parameter sets are asked for, and never lent across a loss](cameras/parameter-sets-by-fir.md)
- [Pass a pilot's own video through, by default](cameras/passing-through.md)
- [Reading a picture to its end](cameras/reading-a-picture-to-its-end.md)
- [Reading cameras with libraries](cameras/reading-cameras-with-libraries.md)
- [Reading DASH and SAMPLE-AES in Go](cameras/reading-dash-in-go.md)
- [Reading HLS in Go](cameras/reading-hls-in-go.md)
- [Reading MJPEG over HTTP in Go](cameras/reading-mjpeg-in-go.md)
- [Scale only for the layers that are wanted, and convert colours cheaply](cameras/scaling-for-the-wanted-layers.md)
- [Sharp layers: more pixels and fewer frames at the same bitrates](cameras/sharp-layers.md)
- [The age of a source](cameras/source-age.md)
- [SRT's backlogs and drift](cameras/srt-backlogs-and-drift.md)
- [The camera's side trusts nobody](cameras/the-cameras-side-trusts-nobody.md)
- [The frame after a keyframe](cameras/the-frame-after-a-keyframe.md)
- [The source's colours, and 8.5 s that were a colour](cameras/the-sources-colours.md)
- [What the agent can prove of an age, and of its cause](cameras/what-the-agent-can-prove.md)
- [Withholding after any gap that could have held a reference picture](cameras/withholding-after-any-gap.md)

## clients

- [A browser on a poor uplink](clients/a-browser-on-a-poor-uplink.md)
- [A busy page](clients/a-busy-page.md)
- [A delayed picture by default, and only while it is needed](clients/a-delayed-picture-by-default.md)
- [A delayed picture](clients/a-delayed-picture.md)
- [A phone that is turned](clients/a-phone-that-is-turned.md)
- [A quick first visit](clients/a-quick-first-visit.md)
- [A wall serves its large picture first](clients/a-wall-serves-its-large-picture-first.md)
- [The browser player](clients/browser-player.md)
- [Carriers into the page](clients/carriers-into-the-page.md)
- [Looking again](clients/looking-again.md)
- [The size of the page's module](clients/module-size.md)
- [No save is lost in silence](clients/no-save-is-lost-in-silence.md)
- [One list of ceilings](clients/one-list-of-ceilings.md)
- [One viewer](clients/one-viewer.md)
- [Quick joins and hops](clients/quick-joins.md)
- [The slowest joins](clients/slow-joins.md)
- [Reasons that claim no more than is known](clients/true-reasons.md)
- [Who is worst off, and why](clients/who-is-worst-off.md)

## cluster

- [A collapse that fed itself](cluster/a-collapse-that-fed-itself.md)
- [A hiccup at the relay](cluster/a-hiccup-at-the-relay.md)
- [While a region is abroad, and coming home](cluster/a-region-abroad.md)
- [A region lost](cluster/a-region-lost.md)
- [A storm of handshakes among the relays](cluster/a-storm-among-relays.md)
- [A zone lost at peak](cluster/a-zone-lost-at-peak.md)
- [A zone lost on real machines](cluster/a-zone-lost-on-real-machines.md)
- [An influx of failovers](cluster/an-influx.md)
- [Saying that it is not known whether a name is contested](cluster/contested-is-not-known.md)
- [What coordination costs a relay, as the fleet grows](cluster/coordination-cost.md)
- [Which seats are kept, and for whom](cluster/keeping-seats.md)
- [Leaving a bad relay](cluster/leaving-a-bad-relay.md)
- [Leaving a busy host](cluster/leaving-a-busy-host.md)
- [Moving one camera](cluster/moving-one-camera.md)
- [One copy for each region, and viewers near home](cluster/one-copy-for-each-region.md)
- [Viewers go to their camera, not to the emptiest relay](cluster/placement.md)
- [Pulls that adapt](cluster/pulls-that-adapt.md)
- [Silence is not "no"](cluster/silence-is-not-no.md)
- [Suspending viewers](cluster/suspending-viewers.md)
- [The last peer's hiccup](cluster/the-last-peers-hiccup.md)
- [The whole fleet](cluster/the-whole-fleet.md)
- [The whole target, in virtual time](cluster/the-world-in-virtual-time.md)
- [Viewers as the messengers of a split (not taken)](cluster/viewers-as-the-messengers-of-a-split.md)
- [What one late relay costs the others](cluster/what-one-late-relay-costs.md)
- [Relays that know their zone](cluster/zones.md)

## edges

- [Edges](edges/edges.md)
- [Falling back from an edge](edges/falling-back-from-an-edge.md)

## failover

- [When a camera and its viewers are on different relays](failover/cut-off.md)
- [How long a lease, and when to fail over](failover/lease.md)
- [One state for each peer, and one directory](failover/peers-and-directory.md)
- [Relays talk directly](failover/relays-talk-directly.md)
- [A warm standby, and what else it is good for](failover/warm-standby.md)

## gateway

- [A gateway drains, and hands its ports to a new process](gateway/a-gateway-drains.md)
- [A gateway has one budget of memory](gateway/one-budget-of-memory.md)
- [Gateways share their transcoding](gateway/sharing-transcoding.md)
- [The gateway: many pilots, and decoding only what is watched](gateway/the-gateway.md)

## lab

- [A reader tries the manual](lab/a-reader-tries-the-manual.md)
- [A stricter checker](lab/a-stricter-checker.md)
- [Charging a simulated relay for its CPU](lab/charging-for-cpu.md)
- [A checker that keeps almost nothing](lab/checker-that-streams.md)
- [The checks, side by side](lab/checks-side-by-side.md)
- [Crowds in a drill](lab/crowds-in-a-drill.md)
- [A camera for the demo that needs no encoder](lab/demo-footage.md)
- [The drill, and how far it agrees with the simulator](lab/drill.md)
- [Tests on the real clock that say why they failed](lab/failures-that-say-why.md)
- [A check that owes nothing to our emulator](lab/kernel-check.md)
- [The link model](lab/link-model.md)
- [The link model beside the kernel](lab/links-beside-the-kernel.md)
- [Nothing runs beside the tests on the real clock](lab/nothing-beside-the-real-clock.md)
- [Places in the lab, and figures that excuse nothing](lab/places-in-the-lab.md)
- [Where the promises left room](lab/reading-the-promises.md)
- [Judging a real browser](lab/real-browsers.md)
- [Real encoders in the lab](lab/real-encoders.md)
- [Recovery as a property](lab/recovery.md)
- [Finding a leak that load would hide](lab/soak.md)
- [Choosing by populations](lab/survey.md)
- [The tests that changed after e0295162, and who checked them](lab/tests-that-changed-after-e0295162.md)
- [Virtual time](lab/virtual-time.md)

## layers

- [A margin from the link's own variation](layers/a-margin-from-the-links-own-variation.md)
- [Very heavy top layers](layers/a-ramp-slower-than-its-video.md)
- [A belief over links, or a pair of bounds](layers/belief-or-bounds.md)
- [A player with no transport-wide feedback](layers/bug-60-a-player-without-feedback.md)
- [Choosing a layer on a link of one's own](layers/choosing-a-layer.md)
- [Early drops beside a download](layers/early-drops-beside-a-download.md)
- [Frames are probes](layers/frames-are-probes.md)
- [GCC: where it departs from the draft, and which filter](layers/gcc.md)
- [Layers that follow the uplink](layers/layers-that-follow-the-uplink.md)
- [Links that fade without stalling](layers/links-that-fade.md)
- [When a viewer's address changes](layers/new-address.md)
- [Other traffic on a viewer's link](layers/other-traffic.md)
- [Measuring a link: frame bursts or padded trains](layers/probing.md)
- [Retransmission alone, or parity as well](layers/repair-or-parity.md)
- [Rough readings, and waits behind others' queues](layers/rough-readings.md)
- [What a layer costs when nothing moves](layers/still-scenes.md)
- [The parts of a feed](layers/the-parts-of-a-feed.md)
- [Two modems](layers/two-modems.md)
- [Whose queue it is](layers/whose-queue-it-is.md)

## operations

- [A history of viewings, with no database](operations/a-history-of-viewings.md)
- [A chart and a cloud-init file for a whole site](operations/a-whole-site.md)
- [Certificates by ACME, with no shared state](operations/certificates.md)
- [What integrators get: an OpenAPI file and an npm package](operations/for-integrators.md)
- [The relay's shell: HTTP, access and the bus](operations/relay-shell.md)
- [A relay answers from the address that was called](operations/the-address-that-was-called.md)
- [v0.1.0](operations/v0.1.0.md)
- [Webhooks from a cluster with no leader](operations/webhooks.md)

## publishers

- [Layers on demand](publishers/layers-on-demand.md)
- [A camera's uplink on the viewers' estimator](publishers/one-estimator-for-uplinks.md)
- [Changing a camera's source without a keyframe](publishers/one-track-many-writers.md)
- [What one viewer's keyframes may cost](publishers/one-viewers-keyframes.md)
- [Publishers with one name: a rank, and one record](publishers/publishers-rank-and-record.md)
- [A publisher and its uplink](publishers/uplink-shedding.md)

## recording

- [A whole recording](recording/a-whole-recording.md)
- [A gateway checks recordings with its idle cores](recording/checking-with-idle-cores.md)
- [Every recorded picture starts unchecked](recording/every-picture-starts-unchecked.md)
- [Playing recordings on the page](recording/playing-recordings.md)
- [Uploading beside live video](recording/uploading-beside-live-video.md)

## shared-links

- [Every relay follows every rate group](shared-links/every-relay-follows-every-rate-group.md)
- [Finding the viewers who share a bottleneck](shared-links/finding-groups.md)
- [Named sites, and a shared budget](shared-links/named-sites.md)
- [One allocator, whose tallies carry their age](shared-links/one-allocator.md)
- [The bottleneck is the unit](shared-links/progressive-filling.md)
- [Many viewers behind one uplink](shared-links/shared-uplinks.md)

## speed

- [What broke on a crowded relay](speed/a-crowded-relay.md)
- [A frame at a time](speed/a-frame-at-a-time.md)
- [A ramp on a full relay](speed/a-ramp-on-a-full-relay.md)
- [A relay takes more viewers than its cores carry](speed/bug-55-more-viewers-than-cores.md)
- [What each send costs, and what would make it cheaper](speed/each-send.md)
- [Eight cores: slow first pictures, and the slowest frames](speed/eight-cores.md)
- [What forwarding costs](speed/forwarding-cost.md)
- [Loops behind one port](speed/loops-behind-one-port.md)
- [Quiet viewers, longer turns, and what a busy relay has left](speed/quiet-viewers.md)
- [A relay's work for a camera, in a fleet of any size](speed/reviews-on-change.md)
- [Several loops in one relay](speed/several-loops.md)
- [Shared work beside the loops](speed/shared-work-beside-the-loops.md)
- [Sixty thousand viewers](speed/sixty-thousand-viewers.md)
- [Splitting the endpoint](speed/splitting-the-endpoint.md)
- [Storms of joins](speed/storms-of-joins.md)
- [The slow phases](speed/the-slow-phases.md)
- [Wakes, small sends and huge pages](speed/wakes-sends-and-pages.md)
- [Three slow failovers, and whether fewer reports caused them](speed/was-it-the-quiet-mode.md)
- [The WebRTC shell](speed/webrtc-shell.md)
- [What a page costs a relay](speed/what-a-page-costs.md)
- [What a WebSocket costs a relay](speed/what-a-websocket-costs.md)
- [Where the time goes](speed/where-the-time-goes.md)

## tcp

- [One feed over TCP](tcp/one-feed-over-tcp.md)
- [Publishing on a WebSocket](tcp/publishing-on-a-websocket.md)
- [Several TCP connections, with parity](tcp/several-connections.md)
- [When TCP's window is not the link](tcp/tcp-window.md)
- [Video on a WebSocket](tcp/websocket.md)

## telemetry

- [KLV that is not proved to be this camera's, or new](telemetry/klv-that-is-not-proved.md)
- [Sharp stills](telemetry/sharp-stills.md)
- [Telemetry inside the frame](telemetry/telemetry.md)
