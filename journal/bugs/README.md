# Index of bugs

`scripts/journal-index` writes this list. [The journal](../README.md) says what each part covers.

## access

- [A bad token displaced a good one](access/a-bad-token-displaced-a-good-one.md)
- [A guest's download ended with the live span](access/a-download-ended-with-the-live-span.md)
- [A file that had been in the way passed for a disk that had gone](access/a-file-in-the-way-passed-for-a-disk-that-had-gone.md)
- [An object that hung, a race for the last links, and a late upload](access/a-hanging-object-a-race-for-links-and-a-late-upload.md)
- [A hanging peer kept the others unasked](access/a-hanging-peer-kept-the-others-unasked.md)
- [A key file that hung stopped sessions from expiring](access/a-key-file-that-hangs.md)
- [A revocation never reached a relay in a container](access/a-key-file-that-was-mounted-alone.md)
- [A relay that knew no other said that no pilot was there](access/a-lone-relay-denied-the-pilot.md)
- [A NATS password reached the log](access/a-nats-password-in-the-log.md)
- [A token for NATS reached the log](access/a-nats-token-in-the-log.md)
- [A new relay saved on a bare share, and made it pass for the store](access/a-new-relay-saved-on-a-bare-share.md)
- [A token that was made after its name's revocation was revoked](access/a-new-token-was-revoked.md)
- [A relay that once took its bare share for new never asked again](access/a-relay-never-asked-about-its-bare-share-again.md)
- [A relay with no keys ended clients that had others to try](access/a-relay-with-no-keys-ended-clients.md)
- [A removal that a peer ignored, and a full disk with no alert](access/a-removal-that-a-peer-ignored.md)
- [The page lost a new token that was set during an outage](access/a-renewal-that-the-page-lost.md)
- [A restart forgot who was removed or retired](access/a-restart-forgot-who-had-left.md)
- [A restore left out findings, or brought revoked links back](access/a-restore-lost-findings-and-revived-links.md)
- [A guest who was revoked by name came back](access/a-revoked-guest-came-back.md)
- [A viewer that was revoked behind a cut drew the camera away](access/a-revoked-viewer-beyond-a-cut.md)
- [A second pilot could miss a direction](access/a-second-pilot-missed-a-direction.md)
- [A sign-out held at only one address](access/a-sign-out-held-at-one-address.md)
- [A release could hold the signing key](access/a-signing-key-in-the-release.md)
- [A still was judged by what held before it was sent](access/a-still-was-judged-too-early.md)
- [`token` reported success on a full disk](access/a-token-on-a-full-disk.md)
- [A token that came before its key was never tried again](access/a-token-that-came-before-its-key.md)
- [A token's last session was held by one of no use](access/a-tokens-last-session.md)
- [A withdrawal and a revocation were overwritten](access/a-withdrawal-was-overwritten.md)
- [Another cluster, or any site of the domain, signed people out](access/another-site-signed-people-out.md)
- [Backups of most relays, beside one that had said goodbye](access/backups-and-goodbyes.md)
- [Bug 1: an honest player with no RTX crashed the relay](access/bug-01-player-without-rtx.md)
- [Bug 2: a feed that never knew a rate crashed the relay](access/bug-02-never-knew-a-rate.md)
- [Bug 3: a viewer that wound its report clock crashed the relay](access/bug-03-a-wound-clock.md)
- [Bug 4: a crafted link sent the token to any server](access/bug-04-token-sent-elsewhere.md)
- [Bug 7: TCP junk closed the sieve, and STUN indications passed it](access/bug-07-junk-and-the-sieve.md)
- [Bug 8: the module was compressed anew for each request](access/bug-08-module-compressed-anew.md)
- [Bug 9: one session's reports starved the relay](access/bug-09-dear-reports.md)
- [Bug 10: one offer cost 0.2 s and 226 MB](access/bug-10-dear-offers.md)
- [Bug 11: padding had no ceiling](access/bug-11-padding-has-a-ceiling.md)
- [Bug 12: passwords and stream keys reached the log](access/bug-12-secrets-in-the-log.md)
- [Four things that outlasted their grounds](access/bug-13-rights-that-outlasted-their-grounds.md)
- [Bug 40: a token that was set during an offer was ignored](access/bug-40-token-set-during-an-offer.md)
- [A check confirmed a name's older revocation](access/bug-a-check-confirmed-an-older-revocation.md)
- [A date in milliseconds ended every relay](access/bug-a-date-in-milliseconds.md)
- [A download outlived its token](access/bug-a-download-outlived-its-token.md)
- [One address had no limit behind a local proxy](access/bug-a-flood-through-a-proxy.md)
- [A viewer's DTLS handshakes could take gigabytes](access/bug-a-handshake-held-megabytes.md)
- [A key that was pasted twice was logged whole](access/bug-a-key-pasted-twice.md)
- [A stream key that was revoked from a clock that is ahead kept its video](access/bug-a-keys-revocation-was-dated-ahead.md)
- [A disk from a relay's time alone was trusted](access/bug-a-lone-disk-in-a-cluster.md)
- [A lower rank could keep a higher one off its camera](access/bug-a-lower-rank-darkened-a-higher.md)
- [Repeated padding used an SRTP nonce twice](access/bug-a-nonce-used-twice.md)
- [A page sent its token to whatever took its relay's port](access/bug-a-page-sent-its-token-to-the-next-server.md)
- [A panic over an offer or a peer's message would have ended every relay](access/bug-a-panic-that-every-relay-would-meet.md)
- [A renewal by plain HTTP was passed on](access/bug-a-plain-renewal-was-passed-on.md)
- [A restart let a postdated token escape its name](access/bug-a-restart-let-a-postdated-token-escape.md)
- [A restore under a running relay undid revocations](access/bug-a-restore-undid-revocations.md)
- [A revocation was confirmed onto a bare mount point](access/bug-a-revocation-saved-beneath-a-mount.md)
- [A revoked key wrote into its camera's recording](access/bug-a-revoked-key-was-recorded.md)
- [A revoked name and rank kept a camera](access/bug-a-revoked-name-kept-its-camera.md)
- [A rank's seal never expired](access/bug-a-seal-never-expired.md)
- [A list that was copied back slowly was dropped](access/bug-a-slow-restore-was-dropped.md)
- [A key that had left the JWKS stayed trusted](access/bug-a-withdrawn-key-stayed.md)
- [One odd PEM block kept a removed key trusted](access/bug-an-odd-pem-block-kept-a-key.md)
- [An old or empty disk undid a revocation](access/bug-an-old-disk-undid-a-revocation.md)
- [An old disk's word of a removal was trusted](access/bug-an-old-removal-was-trusted.md)
- [Claims matched in any case](access/bug-claims-in-any-case.md)
- ["Confirmed" left out an edge, or a new member](access/bug-confirmed-without-all.md)
- [One address behind a local proxy could take every connection](access/bug-connections-through-a-proxy.md)
- [Containing a camera's panic could end the relay](access/bug-containment-that-could-kill.md)
- [Four goroutines had no containment](access/bug-goroutines-with-no-containment.md)
- [One token with no `sessions` kept all others off a relay](access/bug-one-token-filled-a-relay.md)
- [One token's cameras stopped everybody's video](access/bug-one-tokens-cameras-took-a-loop.md)
- [Relays served a revoked key's video until its gateway marked it](access/bug-relays-served-revoked-video.md)
- [A revoked key's video stayed, on a disk that was new or full](access/bug-revoked-video-on-a-failing-disk.md)
- [A revoked key's video stayed in the store](access/bug-revoked-video-stayed-in-the-store.md)
- [A revoked key's video stayed, or came back](access/bug-revoked-video-stayed.md)
- [Revoking a name again ended its new token](access/bug-revoking-again.md)
- [The piece that was open at a revocation kept the rest of its video](access/bug-the-open-piece-kept-revoked-video.md)
- [A confirmed revocation had revoked nothing](access/bug-the-wrong-thing-was-revoked.md)
- [Clients were sent to a relay with no keys, and gave up](access/clients-were-sent-to-a-relay-with-no-keys.md)
- [Relays gave the cluster's credentials to a known stranger](access/credentials-to-a-stranger.md)
- [Downloads were not found from 0, or by address](access/downloads-were-not-found.md)
- [Guests' links stalled other people's video](access/guests-links-stalled-the-video.md)
- [Half a certificate chain was taken for a whole one](access/half-a-certificate-chain.md)
- [Helm renamed a group](access/helm-renamed-a-group.md)
- [Keys from a pipe were revoked after 4 s](access/keys-from-a-pipe.md)
- [A small check drew large answers for ever](access/large-answers-to-an-address-that-was-left.md)
- [Every lead of access, and its outcome](access/leads-of-access-that-were-left.md)
- [Made-up links kept new guests out](access/made-up-links-kept-guests-out.md)
- [Names in the file of groups were read as numbers](access/names-were-read-as-numbers.md)
- [One unreadable object hid the rest](access/one-unreadable-object-hid-the-rest.md)
- [Places for connections, and the last key](access/places-and-keys.md)
- [A relay with no keys said that it was ready](access/ready-with-no-keys.md)
- [Renew forgot a good token](access/renew-forgot-a-good-token.md)
- [A finding and a link were saved beneath a mount point](access/saved-beneath-a-mount-point.md)
- [Sightings of postdated tokens went to relays that were leaving](access/sightings-went-to-relays-that-were-leaving.md)
- [Sign-outs filled their list, and one that no other relay had heard looked complete](access/sign-outs-filled-their-list-and-went-unheard.md)
- [Signing in again lost the wall](access/signing-in-again-lost-the-wall.md)
- [Slow and restored objects were called stuck](access/slow-objects-were-called-stuck.md)
- [A token fetched stills from 3 s before it was made](access/stills-from-before-a-token.md)
- [The operator's page took its token to localhost](access/the-operators-page-dialled-localhost.md)
- [The browser's player forgot a good token for one that came too soon](access/the-page-forgot-a-good-token.md)
- [Three gaps of a sign-out](access/three-gaps-of-a-sign-out.md)
- [Three ordinary stores refused findings or links](access/three-ordinary-stores-refused-findings-or-links.md)
- [Clients took their tokens to a web server that had a relay's old address](access/tokens-to-a-stranger.md)
- [Two claims of a provider were misjudged](access/two-claims-of-a-provider-were-misjudged.md)
- [Two limits counted what was not there](access/two-limits-counted-what-was-not-there.md)
- [Two tokens were one](access/two-tokens-that-were-one.md)

## ages

- [A rolling upgrade forgot a stock encoder's backlog](ages/a-backlog-lost-in-an-upgrade.md)
- [A backlog that NATS did not tell of](ages/a-backlog-that-nats-did-not-tell-of.md)
- [A delayed viewer lost the backlog that the next decoder skipped](ages/a-backlog-that-the-next-decoder-skipped.md)
- [A backlog that was paid by nobody](ages/a-backlog-that-was-paid-by-nobody.md)
- [A delayed picture lost a stalled pilot's backlog](ages/a-backlog-was-dropped.md)
- [A bare pipe's age was understated on a busy host](ages/a-bare-pipes-age-on-a-busy-host.md)
- [Late frames after a stock encoder's clock was carried on](ages/a-clock-that-was-carried-on.md)
- [A far viewer's credit outlived a queue that crept](ages/a-credit-outlived-a-creeping-queue.md)
- [A delayed viewer could take one publisher's frame for another's](ages/a-delayed-viewer-could-mistake-a-clock.md)
- [A late Go publisher was reported as not late](ages/a-late-publisher-that-said-nothing.md)
- [A stall of over 4 s cost a delayed picture the start of its backlog](ages/a-long-stall-cost-a-delayed-picture.md)
- [A Ping at a takeover let time go back](ages/a-ping-at-a-takeover.md)
- [A step of a Go publisher's wall clock made old frames fresh, or all dark](ages/a-publishers-wall-clock-was-stepped.md)
- [A slow camera was LIVE past the deadline](ages/a-slow-camera-was-live-past-the-deadline.md)
- [A stranger's backlog](ages/a-strangers-backlog.md)
- [Bug 15: a plain WHIP encoder that was behind, or far away, passed for fresh](ages/bug-15-a-stranger-that-is-behind.md)
- [Bug 20: late frames after a camera came back](ages/bug-20-a-camera-that-comes-back.md)
- [Bug 21, the viewer's half: late frames after its machine slept](ages/bug-21-the-viewers-clock-stood-still.md)
- [Bug 22: late frames when two clocks part by over 600 ppm](ages/bug-22-clocks-that-part.md)
- [Bug 23: after a sleep, a dead picture stayed LIVE and capture times were false](ages/bug-23-dead-picture-after-a-sleep.md)
- [Bug 31: a starved Go client hands on a frame late](ages/bug-31-a-starved-client.md)
- [Bug 42, and the relay's half of bug 21: a relay's clock stands still](ages/bug-42-a-relays-clock-stands-still.md)
- [Clocks that left a healthy source dark](ages/clocks-that-left-a-source-dark.md)
- [A far viewer's credit wanes after a failover (open), and renewing it showed late frames](ages/far-credit-renewed.md)
- [The large segments that a waking relay sent to viewers who had left](ages/large-segments-on-waking.md)
- [A clock that was an hour ahead proved LIVE](ages/live-by-a-clock-from-the-future.md)
- [A pause of the relay's machine paid off a stock encoder's backlog](ages/our-own-pause-paid-a-backlog.md)
- [Pauses that passed for relapses](ages/pauses-that-passed-for-relapses.md)
- [After a stall, pictures with no timestamps passed for fresh](ages/pictures-dated-by-arrival-after-a-stall.md)
- [Time went back at a takeover](ages/time-went-back-at-a-takeover.md)
- [Whose backlog outlives a restart](ages/whose-backlog-outlives-a-restart.md)

## cameras

- [A source with a frame in 3 s or more stayed dark](cameras/a-camera-slower-than-its-decoders-patience.md)
- [A camera that slows to a frame a second was dark for 11 s](cameras/a-camera-that-slows-to-a-frame-a-second.md)
- [A device's dead decoder](cameras/a-devices-dead-decoder.md)
- [A first decoder that started late skipped to a later keyframe](cameras/a-first-decoder-that-started-late.md)
- [A healthy encoder that skips pictures is dark (open)](cameras/a-healthy-encoder-that-skips-is-dark.md)
- [H.265 that was joined between keyframes was shown as grey garbage](cameras/a-join-between-keyframes.md)
- [A joined file lost its pace](cameras/a-joined-file-lost-its-pace.md)
- [A healthy MJPEG camera went dark for good](cameras/a-jpeg-passed-for-an-sps.md)
- [A keyframe that had lost its first slices mended a loss](cameras/a-keyframe-with-no-head.md)
- [A frame with a large SEI vanished](cameras/a-large-sei-lost-its-frame.md)
- [A list that named a pipe was played as a recording](cameras/a-list-that-named-a-pipe.md)
- [A loss just before a keyframe that is no IDR picture was shown](cameras/a-loss-before-a-keyframe-that-is-no-idr.md)
- [Over RTMP, a loss just after a keyframe was not noticed](cameras/a-loss-just-after-a-keyframe.md)
- [A lost keyframe, or a loss among uneven timestamps, passed unseen](cameras/a-lost-keyframe-passed-unseen.md)
- [A multicast group was not joined again](cameras/a-multicast-group-was-not-joined-again.md)
- [A pause passed for a lost keyframe](cameras/a-pause-passed-for-a-lost-keyframe.md)
- [A picture that lost a part, and decoded with no error](cameras/a-picture-that-lost-a-part.md)
- [A picture that outran word of its packet](cameras/a-picture-that-outran-its-packet.md)
- [A pipe was taken for a recording](cameras/a-pipe-was-taken-for-a-recording.md)
- [A pipe with sparse timestamps was garbled](cameras/a-pipe-with-sparse-timestamps.md)
- [HLS and DASH in MP4 were shown and recorded on their side](cameras/a-playlists-mp4-was-on-its-side.md)
- [A udp:// source's port was still held by its last probe](cameras/a-port-that-was-still-held.md)
- [A queue that stood before a pipe's decoder was not counted](cameras/a-queue-before-a-pipes-decoder.md)
- [A queue that stood in the decoder from the first was not counted](cameras/a-queue-in-the-decoder.md)
- [A restarted sender was taken for a loss](cameras/a-restart-taken-for-a-loss.md)
- [A camera whose frame rate follows the light went dark in its second night](cameras/a-second-night-was-counted-twice.md)
- [A second sender of RTP took the port between a camera's bursts](cameras/a-second-rtp-sender-between-bursts.md)
- [A second sender of RTP displaced a camera that was still sending](cameras/a-second-sender-of-rtp.md)
- [A sender that was replaced within a connection passed for the last one](cameras/a-sender-that-is-replaced.md)
- [A named pipe that was silent for 3 s was dark for good](cameras/a-silent-named-pipe.md)
- [A source that sends in bursts is dark for its first 12 s](cameras/a-source-in-bursts-was-slow-to-be-shown.md)
- [A healthy source with much jitter stayed dark](cameras/a-source-with-much-jitter-stayed-dark.md)
- [A thin bare stream that was joined midway was dark for minutes](cameras/a-thin-bare-stream-joined-midway.md)
- [A trimmed MP4 stands still at each loop](cameras/a-trimmed-mp4-stands-still.md)
- [A udp:// sender that was asked too soon](cameras/a-udp-sender-that-was-asked-too-soon.md)
- [After a dropout on a source's link, the view from before it passed for live](cameras/an-old-view-after-a-dropout.md)
- [One hold-up in RTMP's handshake was the round trip for good](cameras/an-rtmp-handshake-that-was-held-up.md)
- [AV1's keyframes were judged by their sequence header](cameras/av1-keyframes-were-judged-by-their-header.md)
- [AV1's decoder held a picture for each thread](cameras/av1s-decoder-held-pictures.md)
- [AVI in datagrams hid lost pictures](cameras/avi-hid-lost-pictures.md)
- [B-frames of bare MPEG-2, and in AVI, were not counted](cameras/b-frames-that-no-timestamp-shows.md)
- [Bare H.264 in a pipe was dark for good after a silence](cameras/bare-h264-was-dark-after-a-silence.md)
- [Bug 16: the agent found a source late, hung up, and then called it live](cameras/bug-16-a-backlog-that-was-forgotten.md)
- [Bug 17: a backlog that crept was fresh without bound](cameras/bug-17-a-backlog-that-creeps.md)
- [Bug 18: RTSP's sender reports were not waited for, and later ignored](cameras/bug-18-sender-reports.md)
- [Bug 19: delay that was known, and not counted](cameras/bug-19-delay-known-and-not-counted.md)
- [Bug 31: a source's delays that nothing reveals](cameras/bug-31-delays-that-nothing-reveals.md)
- [Bug 31, in part: `rtsps://` and `rtmps://` hid their delay](cameras/bug-31-rtsps-and-rtmps.md)
- [Bug 43, in part: `kill -9` of the agent left an ffmpeg behind](cameras/bug-43-orphaned-ffmpeg.md)
- [Bug 54: layers took three times their rate when the source sped up](cameras/bug-54-a-source-that-speeds-up.md)
- [Another user of the machine could take a RIST source](cameras/bug-another-user-took-a-rist-source.md)
- [RTMP ended at a high chunk stream, or after 4 h 40 min](cameras/bug-rtmp-chunks.md)
- [Cameras that ffmpeg plays were dark](cameras/cameras-that-ffmpeg-plays.md)
- [Some files did not loop whole](cameras/files-that-did-not-loop-whole.md)
- [Files that did not loop cleanly](cameras/files-that-do-not-loop.md)
- [FLV was dark for what its first header did not say](cameras/flv-and-what-its-header-did-not-say.md)
- [FLV in a pipe was dark for good after new settings](cameras/flv-in-a-pipe-stayed-dark.md)
- [FLV's new header was missed if HTTP cut it into chunks](cameras/flvs-header-in-chunks.md)
- [Four healthy sources stayed dark](cameras/healthy-sources-that-stayed-dark.md)
- [Joining a stream between keyframes took up to 70 s](cameras/joining-between-keyframes.md)
- [Slow MJPEG with no lengths was older than was said](cameras/jpeg-with-no-length.md)
- [A pulled RTSP camera whose datagrams had over 1,472 bytes was dark](cameras/large-datagrams-of-a-pulled-camera.md)
- [MPEG-TS with large keyframes took 40 s to be shown](cameras/large-keyframes-in-mpeg-ts.md)
- [Late pictures and dark sources that stay as they are](cameras/late-and-dark-cases-gone-through.md)
- [A far librtmp pilot was hung up on for answering a ping](cameras/librtmps-answer-to-a-ping.md)
- [`rtp://`, `rist://` and a `tcp://` that listens went past the tap](cameras/links-of-rtp-rist-and-tcp-callers.md)
- [No loss was noticed in H.265 that refreshes gradually](cameras/losses-in-gradual-h265.md)
- [A datagram of MPEG-TS passed for a rival's RTP](cameras/mpeg-ts-passed-for-a-rivals-rtp.md)
- [A sender that came back as MPEG-2 stayed dark](cameras/mpeg2-in-a-decoder-of-h264.md)
- [NUT over UDP was shown garbled](cameras/nut-in-datagrams.md)
- [NUT passed for MPEG-TS, and its writer was hung up on](cameras/nut-passed-for-mpeg-ts.md)
- [A picture with one intra slice passed for a keyframe](cameras/one-intra-slice-passed-for-a-keyframe.md)
- [Ordinary HLS cameras were dark, and the log gave a false cause](cameras/ordinary-hls-cameras-were-dark.md)
- [A stall of the agent's own outlived the sender](cameras/our-own-stall-outlived-a-sender.md)
- [Packets that were missing from RTSP over TCP were not noticed](cameras/packets-that-rtsp-left-out.md)
- [Bare H.264 with parameter sets only at its start is dark after a silence](cameras/parameter-sets-only-at-the-start.md)
- [A keyframe was given parameter sets whose successors were lost](cameras/parameter-sets-that-were-lost.md)
- [Passing through stopped and started at each intra picture](cameras/pass-through-flapped.md)
- [Pipes whose parameter sets were out of reach](cameras/pipes-whose-headers-were-out-of-reach.md)
- [Every datagram of an rtp:// source hinted at a loss](cameras/rtp-taken-for-a-loss.md)
- [A slow MJPEG camera with bare newlines was dark](cameras/slow-mjpeg-with-bare-newlines.md)
- [Small inputs took minutes or gigabytes, and a decoder's feed could end a gateway](cameras/small-inputs-took-minutes-or-gigabytes.md)
- [A pipe's writer was hung up on when its sound outlasted its video](cameras/sound-that-outlasts-its-video.md)
- [A source with no timestamps was dark unless it ran at 25 frames a second](cameras/sources-with-no-timestamps.md)
- [SRT could not be called at a host's second address](cameras/srt-answered-from-another-address.md)
- [SRT by the guide's URL repaired nothing](cameras/srt-repaired-nothing.md)
- [An SRT pilot stayed dark after its uplink had recovered](cameras/srt-took-a-queue-for-drift.md)
- [SRT's round trip was read too early](cameras/srts-round-trip-was-read-early.md)
- [MPEG-TS whose tables ffmpeg reads was dark and unrecorded](cameras/tables-that-ffmpeg-reads.md)
- [A lost keyframe passed for a pause, and a pause for one](cameras/the-list-of-references-shows-a-keyframe.md)
- [Bare MJPEG of under 50 kB/s never had a picture](cameras/thin-bare-mjpeg.md)
- [Three losses switched the check for missing pictures off](cameras/three-losses-switched-a-check-off.md)
- [`udp://` sources that went past the tap](cameras/udp-sources-that-went-past-the-tap.md)
- [A `udp://` camera showed another camera's pictures](cameras/udp-took-every-address.md)
- [Video that was dropped in silence](cameras/video-that-was-dropped-in-silence.md)
- [VP8 froze viewers on clean links](cameras/vp8-froze-clean-links.md)
- [Which picture is ffmpeg complaining of?](cameras/which-picture-a-complaint-is-about.md)
- [Chance decided which of two programmes was recorded](cameras/which-programme-is-read.md)

## clients

- [A click sent the pilot a ring that nobody chose](clients/a-click-sent-the-pilot-a-ring-that-nobody-chose.md)
- [A damaged piece cost the good video around it](clients/a-damaged-piece-cost-the-video-around-it.md)
- [A dead camera in focus kept a wall's small pictures paused](clients/a-dead-camera-kept-a-wall-paused.md)
- [On plain WHEP, a dead camera in focus kept the wall's others paused](clients/a-dead-camera-paused-a-plain-wall.md)
- [Choosing a delayed picture erased the last 30 s](clients/a-delay-erased-the-past.md)
- [A token's expiry erased the picture and its past](clients/a-denial-erased-the-past.md)
- [A download gave up in an outage, and the relays were blamed for the store](clients/a-download-gave-up-and-the-relays-were-blamed.md)
- [The link to the recordings left a finding at a dead relay's address](clients/a-finding-was-left-at-a-dead-address.md)
- [A GStreamer player stayed dark after its camera restarted, and froze as it joined](clients/a-gstreamer-player-that-stays-dark.md)
- [Limiting a wall's quality froze its main picture](clients/a-limit-passed-for-room.md)
- [A link to a past flight opened on an error](clients/a-link-to-a-past-flight-opened-on-an-error.md)
- [A link that was opened while a recording played showed the old camera](clients/a-link-was-written-over.md)
- [A note that was typed just after a jump was taken for shortcuts](clients/a-note-was-taken-for-shortcuts.md)
- [A page got files of two versions](clients/a-page-of-two-versions.md)
- [An inspector's page that was opened before any camera knew only its own relay](clients/a-page-that-knew-only-its-own-relay.md)
- [A plain page waited out each relay that was paused](clients/a-plain-page-waited-out-paused-relays.md)
- [A player on plain WHEP never learnt of another relay](clients/a-plain-player-knew-one-relay.md)
- [The plain player saved a black frame as the camera's](clients/a-plain-player-saved-a-black-frame.md)
- [A player that was given another cluster kept showing the first](clients/a-player-kept-its-old-cluster.md)
- [A player that was set before its module loaded showed the wrong camera](clients/a-player-that-was-set-before-it-loaded.md)
- [A reload lost a finding, with no word](clients/a-reload-lost-a-finding.md)
- [A report left out a finding that was saved after its flight was listed](clients/a-report-left-out-a-later-finding.md)
- [A save was of the frame from before a jump](clients/a-save-was-of-the-frame-before-a-jump.md)
- [A very small tile gave no reason for being dark](clients/a-small-tile-gave-no-reason.md)
- [A tap on + showed its tick only seconds later](clients/a-tap-showed-no-tick.md)
- [A test took NEAR LIVE for another publisher's picture](clients/a-test-took-near-live-for-a-takeover.md)
- [A test typed its shortcut into the dialog that this had opened](clients/a-test-typed-its-own-shortcut.md)
- [A token that was dated back expired with no warning](clients/a-token-that-was-dated-back-expired-unannounced.md)
- [Bug 24: a stale picture was LIVE](clients/bug-24-stale-picture-live.md)
- [Bug 36: a viewer who waited all night stayed dark in the morning](clients/bug-36-a-night-without-video.md)
- [Bug 41: five states that a viewer never left](clients/bug-41-a-viewer-never-recovers.md)
- [A join takes over 2 s (open)](clients/bug-56-slow-joins.md)
- [Bug 57: a device that decoded too slowly stayed on the top layer](clients/bug-57-a-slow-decoder.md)
- [Clients that were given a balancer or an alias](clients/clients-behind-a-balancer.md)
- [Firefox stayed dark long after an outage](clients/firefox-after-an-outage.md)
- [Firefox with no default route was dark](clients/firefox-with-no-route-was-dark.md)
- [The Go client knew only five relays](clients/five-relays.md)
- [Late frames went to a relay with no delayed viewer](clients/late-frames-while-a-relay-searches.md)
- [Requests at once lost every try for a proved connection](clients/requests-at-once-lost-every-try-for-a-proved-connection.md)
- [A path that loses every large packet (partly fixed)](clients/small-mtu.md)
- [Stills of a camera that was left stopped the new picture](clients/stills-of-a-camera-that-was-left-stopped-the-picture.md)
- [A page that has stopped](clients/stopped-pages.md)
- [The live page gave false reasons, and showed false gaps](clients/the-live-page-gave-false-reasons.md)
- [The operator's page showed no loss, too many viewers, and no cause](clients/the-operators-page-misled.md)
- [The page said "Saved" of files that Chromium had dropped](clients/the-page-saved-only-ten-files.md)
- [Buttons moved under a finger, names looked alike, and other small faults of the pages](clients/the-pages-on-a-phone-and-small-faults.md)
- [Waits that had no way out](clients/waits.md)

## cluster

- [A relay that had just been cut off answered 404 for a camera that it had sent away](cluster/a-404-just-after-a-cut.md)
- [A camera that never had a picture was listed after a restart](cluster/a-blank-camera-was-listed-after-a-restart.md)
- [A camera that moved got 404, or was left out of lists](cluster/a-camera-between-two-claims.md)
- [A cascade of lossy relays](cluster/a-cascade-of-lossy-relays.md)
- [A relay that had not found its cluster spoke for it](cluster/a-cluster-of-one.md)
- [A collapse at 159 relays](cluster/a-collapse-at-159-relays.md)
- [A Control after a rest passed for late](cluster/a-control-after-a-rest-passed-for-late.md)
- [A dead camera was listed again](cluster/a-dead-camera-was-listed-again.md)
- [Without NATS, a dead relay's cameras stayed listed](cluster/a-dead-relays-cameras-without-nats.md)
- [A drain dropped a stock encoder's camera from complete lists](cluster/a-drain-dropped-a-stock-camera-from-lists.md)
- [Without NATS, a full relay named no other](cluster/a-full-relay-without-nats.md)
- [A goodbye just before a stop was not saved](cluster/a-goodbye-just-before-a-stop-was-not-saved.md)
- [A relay that was back from a cut did not know of a new one](cluster/a-healed-relay-did-not-know-a-new-one.md)
- [A held seat was given up outside Control](cluster/a-held-seat-was-given-up-outside-control.md)
- [A camera that was killed was still offered](cluster/a-killed-camera-was-still-offered.md)
- [160 idle relays did not form a cluster](cluster/a-large-cluster-did-not-form.md)
- [After a restart of all, a complete list lacked a camera that only a peer's disk had](cluster/a-list-did-not-heed-a-peers-disk.md)
- [A complete list lacked a camera that was failing over](cluster/a-list-lacked-a-moving-camera.md)
- [A lone relay did not count the second](cluster/a-lone-relay-did-not-count-the-second.md)
- [A small cluster found a returning camera late, and so did a relay that had been cut off](cluster/a-long-absence-in-a-small-cluster.md)
- [A camera that returns after a long absence, without NATS](cluster/a-long-absence-without-nats.md)
- [A split of over ten minutes never healed](cluster/a-long-split-never-healed.md)
- [A new relay said that a peer's session had ended](cluster/a-new-relay-ended-a-peers-session.md)
- [A camera with no picture was listed after a restart](cluster/a-parked-camera-was-listed-after-a-restart.md)
- [One relay's pause undid a removal everywhere](cluster/a-pause-undid-a-removal.md)
- [A peer was trusted before its roster had come](cluster/a-peer-trusted-before-its-roster.md)
- [A pull did not get through a narrow path](cluster/a-pull-behind-a-narrow-path.md)
- [A relay that had lost only NATS hid its cameras, and their rivals](cluster/a-relay-off-the-bus.md)
- [A relay that named only itself never started](cluster/a-relay-that-named-only-itself-never-started.md)
- [A camera that restarted as its relay died got 404](cluster/a-restart-as-its-relay-died.md)
- [A restarted camera was unlisted for up to 5 s](cluster/a-restarted-camera-was-unlisted.md)
- [A robbed relay shut itself, and stayed shut](cluster/a-robbed-relay-shut-itself.md)
- [A rush onto one low relay](cluster/a-rush-onto-one-low-relay.md)
- [A relay that was short of CPU went dark for all, and shed nobody](cluster/a-starved-relay-shed-nobody.md)
- [A relay that had lost most of its CPU was dark for 25 s](cluster/a-starved-relay-was-slow-to-shed.md)
- [A survivor that stalled](cluster/a-survivor-that-stalled.md)
- [A thin member's pulls from several relays flapped](cluster/a-thin-members-pulls-flapped.md)
- [All relays were cut off from each other (in part)](cluster/all-relays-cut-off.md)
- [A relay with an empty disk denied the camera that it had just had](cluster/an-empty-relay-denied-its-camera.md)
- [A camera with no picture got 201 at one relay and 404 at the rest](cluster/an-idle-camera-got-two-answers.md)
- [A relay that had its CPU back refused every viewer for 25 s](cluster/an-idle-relay-refused-viewers.md)
- [An impaired relay never returned](cluster/an-impaired-relay-never-returned.md)
- [Bug 30: the last relay listed a dead peer's cameras for ever](cluster/bug-30-dead-cameras-stay-listed.md)
- [Bug 43: relays whose one seed was dead stayed isolated](cluster/bug-43-relays-whose-seed-is-dead.md)
- [Bug 62: a silent NATS delayed a start, and a lone survivor drained for 25 s](cluster/bug-62-slow-starts-and-stops.md)
- [A viewer behind a cut stayed dark beside lent seats](cluster/bug-a-lent-seat-behind-a-cut.md)
- [A long list never crossed a thin link](cluster/bug-a-long-list-on-a-thin-link.md)
- [Bystanders froze when a relay was lost at just over 60% load](cluster/bystanders-froze-past-the-reserve.md)
- [Cameras were denied after a restart of their relays](cluster/cameras-were-denied-after-a-restart.md)
- [Relays stayed deaf after NATS had refused their subscriptions](cluster/deaf-after-nats-refused-a-subscription.md)
- [Each question to a late peer cost a TLS handshake](cluster/each-question-to-a-late-peer-cost-a-tls-handshake.md)
- [A stated egress left viewers dark](cluster/egress-left-viewers-dark.md)
- [A stated egress took the seat of a viewer who hopped](cluster/egress-took-the-seat-of-a-viewer-who-hopped.md)
- [Lists lacked a camera that began just after its relay had lost NATS](cluster/every-list-asks.md)
- [Every relay swept its peers for a late relay's cameras](cluster/every-relay-swept-for-a-late-relays-cameras.md)
- [A nearly full cluster refused newcomers while seats were idle](cluster/idle-seats.md)
- [Newcomers take the seats that are kept for a failover: still open](cluster/kept-seats-that-newcomers-take.md)
- [While a relay was cut off, every list of cameras was short](cluster/lists-across-a-cut.md)
- [Missing cameras had the whole fleet questioned twice a second](cluster/missing-cameras-had-the-whole-fleet-questioned.md)
- [One newcomer lowered everybody to the base layer](cluster/one-newcomer-lowered-everybody.md)
- [One stopped loop froze every viewer of its relay](cluster/one-stopped-loop-froze-every-viewer.md)
- [Late relays lost their direct sessions](cluster/relays-lost-their-direct-sessions.md)
- [With `--loops`, a cluster with room for a failure refused standbys](cluster/seats-kept-twice-by-loops.md)
- [Quick hops left seats behind](cluster/seats-that-hops-left-behind.md)
- [Standbys all moved to the one relay that had seats](cluster/standbys-all-moved-to-the-one-relay-with-seats.md)
- [Viewers looked for cameras that were known to be silent](cluster/viewers-looked-for-cameras-that-were-known-to-be-silent.md)
- [A relay off NATS: a camera that returned there was slow, and its return to NATS hid cameras](cluster/when-a-relay-off-the-bus-changes.md)

## edges

- [404 for a camera that an edge could not forward](edges/a-camera-that-an-edge-could-not-forward.md)
- [An edge beyond a round trip of 900 ms could pull nothing](edges/a-far-edge-could-not-pull.md)
- [An old disk, or an empty key file, made all forget an edge](edges/a-silent-edge-was-forgotten.md)
- [A name got 404 while its spare was publishing on an edge](edges/a-spare-on-an-edge-was-denied.md)
- [A still at an edge froze other cameras' viewers](edges/a-still-froze-an-edge.md)
- [A name was denied while its two publishers on one edge changed places](edges/a-takeover-on-an-edge-was-denied.md)
- [A namesake whose video could not cross darkened an edge's camera](edges/a-thin-namesake-darkened-an-edge.md)
- [An edge said "nothing is coming" of a late camera](edges/an-edge-did-not-know-of-lateness.md)
- [An edge showed its own camera in place of a higher rank](edges/an-edge-hid-a-higher-rank.md)
- [An edge kept asking a relay that was cut off from its cluster](edges/an-edge-kept-asking-a-cut-off-relay.md)
- [An edge lost the cameras of the side that it had left](edges/an-edge-lost-the-side-that-it-left.md)
- [An edge misjudged the cluster's publisher of the same name](edges/an-edge-misjudged-its-namesake.md)
- [An edge never denied a camera of its own site](edges/an-edge-never-denied-its-own-camera.md)
- [An edge showed the earlier of two equal publishers](edges/an-edge-showed-the-earlier-of-two-equals.md)
- [An edge stayed dark beside the cluster's spare](edges/an-edge-stayed-dark-beside-a-spare.md)
- [An edge stayed with a relay that carried no video](edges/an-edge-stayed-with-a-relay-that-carried-no-video.md)
- [An edge never left a far or thin relay](edges/an-edge-took-the-long-way.md)
- [An edge could begin nothing once the relays of its `--upstream` were dead](edges/an-edge-was-dark-without-its-named-relays.md)
- [An edge was forgotten when one of its two tokens was revoked](edges/an-edge-with-two-tokens.md)
- [An edge's complete list was 11 s old](edges/an-edges-list-was-old.md)
- [A healthy edge was silent on later pages](edges/an-edges-probe-left-a-row.md)
- [An edge's seats kept `NoRoomForAFailure` quiet](edges/an-edges-seats-hid-a-full-cluster.md)
- [An edge sent `camera.down` for a camera that it was showing](edges/an-outranked-camera-was-called-down.md)
- [An edge confirmed what the loss of one disk could undo](edges/bug-an-edge-confirmed-too-soon.md)
- [An edge forgot what was revoked there](edges/bug-an-edge-forgot-its-own-revocation.md)
- [An edge kept cameras that its new token did not name](edges/bug-an-edge-outlived-its-wider-token.md)
- [Revoking at an edge sent it an operator's token for the cluster](edges/bug-an-edge-was-sent-the-clusters-token.md)
- [What an edge had revoked before its upgrade had no copy](edges/bug-an-edges-older-revocations-had-no-copy.md)
- [An edge and a member that could never be heard were awaited for good](edges/bug-phantoms-in-the-state-file.md)
- [One thin camera took the top layer from a whole edge](edges/one-thin-camera-capped-an-edge.md)
- [Probes freeze a thin edge](edges/probes-freeze-a-thin-edge.md)
- [The cluster spoke for an edge by its last report](edges/the-cluster-trusted-an-edges-last-report.md)
- [An edge's cameras stayed a layer low on a wide link](edges/two-cameras-voided-each-others-probes.md)
- [Two publishers on one edge were not contested in the cluster](edges/two-publishers-on-one-edge.md)
- [Cameras that nobody watched filled an edge's link](edges/unwatched-cameras-filled-an-edge.md)

## failover

- [A viewer stayed dark while its camera was behind a cut](failover/a-camera-that-moves-behind-a-cut.md)
- [A camera stayed where nobody could pull it](failover/a-camera-that-nobody-could-pull.md)
- [A drain froze other relays' viewers, if the publisher took no keyframe requests](failover/a-drain-before-the-heirs-keyframe.md)
- [With `--max-asymmetry`, a far viewer's failover took 3 to 8 s](failover/a-failover-that-needs-a-credit.md)
- [A failover to a relay that reads its reports late](failover/a-failover-to-a-relay-that-reads-late.md)
- [A hop went by a stale list of relays](failover/a-hop-by-a-stale-list.md)
- [A change of address still freezes a far viewer](failover/a-new-address-on-the-base-layer.md)
- [A second lost relay, beside an upload, cost over 3 s](failover/a-second-loss-beside-an-upload.md)
- [A thin link between two relays](failover/a-thin-link-between-relays.md)
- [Bug 28: a restart on a layer that was forbidden, or not proven](failover/bug-28-restart-on-an-unproven-layer.md)
- [Bug 37: a relay lost a camera for good, and said that it flowed](failover/bug-37-a-relay-loses-a-camera-for-good.md)
- [Bug 46: a slow failover just after a fall in capacity](failover/bug-46-failover-after-a-fall.md)
- [A far viewer's failover took 3 to 11 s (in part)](failover/bug-47-far-failover.md)
- [Bug 48: a drain that ended too soon](failover/bug-48-a-drain-that-ends-too-soon.md)
- [After a dip between two relays, viewers were dark for up to 30 s more](failover/dark-after-a-dip-between-relays.md)
- [A drain froze far viewers (in part)](failover/far-drains.md)
- [What random faults found](failover/fault-search.md)
- [Most relays paused beside an upload](failover/most-relays-paused-beside-an-upload.md)
- [Only TCP of the camera's relay was cut](failover/only-tcp-of-the-cameras-relay.md)
- [A stock player's failover takes over 3 s](failover/stock-players-fail-over-by-themselves.md)
- [The known breaks of the first three promises, and what was tried](failover/the-first-three-promises.md)
- [A viewer gave up its standby on the last relay left](failover/the-last-relay-left.md)
- [What still keeps viewers dark or far away, and what was tried](failover/what-still-keeps-viewers-dark.md)

## gateway

- [A camera that hung kept a gateway from closing its recorders](gateway/a-camera-that-hung-kept-the-recorders-open.md)
- [A dead gateway was forgotten at a rolling restart](gateway/a-dead-gateway-was-forgotten.md)
- [A draining gateway refused its last pilot's new call](gateway/a-drain-refused-its-last-pilot.md)
- [A full gateway hung up on a punctual pilot](gateway/a-full-gateway-hung-up-on-a-punctual-pilot.md)
- [A gateway did not find a restored camera](gateway/a-gateway-did-not-find-a-restored-camera.md)
- [A gateway forgot that a pilot was late](gateway/a-gateway-forgot-lateness.md)
- [A recording gateway hung up at a change of codec](gateway/a-gateway-hung-up-at-a-change-of-codec.md)
- [Two ways in which a gateway lost video to its disk](gateway/a-gateway-lost-video-to-its-disk.md)
- [A gateway did not start while its disk was stalled](gateway/a-gateway-waited-for-its-disk.md)
- [A gateway would not wait for its disk](gateway/a-gateway-would-not-wait-for-its-disk.md)
- [All of a gateway's uploads shared 16 Mbps](gateway/a-gateways-uploads-shared-16-mbps.md)
- [A healthy transcoding gateway was blamed](gateway/a-healthy-transcoder-was-blamed.md)
- [After a reload, a disk that was mounted late hid recorded video](gateway/a-late-disk-hid-video-after-a-reload.md)
- [A pilot who called again over a longer link stayed dark](gateway/a-longer-link-was-counted-twice.md)
- [A gateway's newest still was 44 s old](gateway/a-newest-still-that-was-old.md)
- [A gateway deleted pieces that it had yet to check](gateway/a-piece-was-deleted-before-it-was-checked.md)
- [A pilot's new call dropped what the old one had delivered](gateway/a-pilots-new-call-dropped-the-old.md)
- [On a full gateway, a pilot who called again lost the picture](gateway/a-redial-lost-its-cores.md)
- [A reload dropped the video that waited for the disk](gateway/a-reload-dropped-video-that-waited-for-the-disk.md)
- [A test of posted positions needed a quick redial](gateway/a-test-of-posts-needed-a-quick-redial.md)
- [The gateway hung up on a recorded pilot who was outranked](gateway/an-outranked-recorded-pilot-was-hung-up-on.md)
- [An unwatched gateway lists a cut-off picture as sound](gateway/an-unwatched-gateway-reads-no-bits.md)
- [A full gateway darkened a watched camera whose pictures grew](gateway/bug-a-full-gateway-darkened-a-camera-that-grew.md)
- [A full gateway refused an unwatched pilot's next call](gateway/bug-a-full-gateway-refused-a-redial.md)
- [A gateway opened its list of revoked keys once, and waited for that without end](gateway/bug-a-gateway-tried-its-disk-once.md)
- [A gateway read its TLS files by a rule of its own](gateway/bug-a-gateways-tls-files.md)
- [One nested command ended a gateway](gateway/bug-a-nested-rtmp-command.md)
- [A stream key in capitals was refused as an SRT passphrase](gateway/bug-a-passphrase-in-capitals.md)
- [A gateway whose new token was refused heard of no revocation](gateway/bug-a-refused-token-stopped-revocations.md)
- [A stalled disk ended a gateway of many cameras](gateway/bug-a-stalled-disk-took-every-thread.md)
- [A stranger's connections kept pilots out](gateway/bug-a-stranger-kept-pilots-out.md)
- [systemd gave the gateway up for good](gateway/bug-a-unit-was-given-up.md)
- [An SRT call whose numbers jumped was never closed](gateway/bug-an-srt-call-that-never-closed.md)
- [One pilot could take a gateway's memory, or its SRT port](gateway/bug-one-pilot-took-a-gateway.md)
- [Cameras that had gone kept their goroutines, descriptors and CPU](gateway/cameras-that-had-gone-kept-a-core.md)
- [A gateway admitted more recorded pilots than its memory held](gateway/more-recorded-pilots-than-memory.md)
- [Timestamps that began again froze a gateway's picture later](gateway/timestamps-that-began-again-froze-a-gateway.md)
- [Viewers of withheld pictures were told that nothing was coming](gateway/withheld-called-nothing-coming.md)

## lab

- [A drill that stalled](lab/a-drill-that-stalled.md)
- [A test took a replaced decoder for a caller that was kept out](lab/a-replaced-decoder-passed-for-a-caller-kept-out.md)
- [A run passed without its relays' record](lab/a-run-passed-without-its-relays-record.md)
- [A test killed the page's relay before the controls had come](lab/a-test-killed-the-pages-relay-too-soon.md)
- [A test's server dated its pictures ahead](lab/a-test-server-that-dated-ahead.md)
- [A test that named the relay failed on a starved host](lab/a-test-that-named-the-relay.md)
- [Bug 14: the simulator panicked when a WebSocket died in a write](lab/bug-14-socket-dies-in-a-write.md)
- [Bug 63: the test of a picture's true age failed now and then](lab/bug-63-sources-fall-behind.md)
- [Pinned seeds pass by luck (open)](lab/bug-64-pinned-seeds-pass-by-luck.md)
- [Bug 64: a test that went by an unrelated fault's grace](lab/bug-64-the-22nd-schedule.md)
- [The survey's gate passed wrong pictures](lab/bug-65-the-gate-passed-wrong-pictures.md)
- [Two scenarios passed with no picture at all](lab/bug-66-no-picture-passed.md)
- [The checker gave two false verdicts](lab/bug-67-two-false-verdicts.md)
- [On a busy host the drills passed what they had not judged](lab/bug-68-silent-excuses.md)
- [Tests that had been loosened or deleted](lab/bug-69-tests-that-were-loosened.md)
- [Documents that were false, or had been weakened (partly open)](lab/bug-70-documents-that-were-false.md)
- [What fails when the drills have only three cores](lab/drills-on-three-cores.md)
- [The fixes up to `b42cf987`, and what each cost](lab/fixes-and-their-costs.md)
- [No gate ran the default layers](lab/no-gate-ran-the-default-layers.md)
- [Pages reloaded in a new network namespace](lab/pages-reloaded-in-a-new-namespace.md)
- [What the random search found](lab/random-search.md)
- [Six older plans of faults, run again](lab/six-older-plans-run-again.md)
- [Tests under several times their load](lab/tests-under-several-times-their-load.md)
- [What the fixes of the live picture cost the populations](lab/what-the-live-fixes-cost.md)

## layers

- [Over UDP a bucket still hid a limit, in two ways](layers/a-bucket-that-hides-a-limit.md)
- [A far viewer kept trying a layer that froze it](layers/a-climb-that-is-just-too-far.md)
- [A far viewer froze at each try for the top layer](layers/a-far-viewer-kept-trying.md)
- [A layer's first keyframe stood for its rate, for good](layers/a-first-keyframe-stood-for-the-rate.md)
- [The ceiling on padding kept viewers from a very fast layer](layers/a-layer-beyond-the-ceiling.md)
- [A layer with one packet in a frame freezes at a run of losses (open)](layers/a-layer-of-one-packet-a-frame.md)
- [A longer route passed for a queue for minutes](layers/a-longer-route.md)
- [A camera's pause dropped viewers a layer](layers/a-pause-dropped-a-layer.md)
- [A relay that lags, on links that we had not tried it with](layers/a-relay-that-lags.md)
- [A camera restarted while a viewer's link was too slow, and the viewer stayed dark for good](layers/a-restart-while-a-link-is-starved.md)
- [A stall that passed for deafness](layers/a-stall-that-passed-for-deafness.md)
- [A steep fall stopped the picture for over 2 s](layers/a-steep-fall.md)
- [Through jitter, a link just over an edge was read as just under it](layers/an-edge-that-was-narrowly-missed.md)
- [An upload fills a deep queue on the way back (mended for near viewers on UDP)](layers/an-upload-that-fills-the-way-back.md)
- [Bug 33: after a dip a viewer stayed on the base layer for good](layers/bug-33-base-layer-for-good-after-a-dip.md)
- [Bug 34: other ways to stay low after a dip](layers/bug-34-other-ways-to-stay-low.md)
- [Bug 51: parity stopped while reports were read late](layers/bug-51-parity-stopped-while-reports-were-late.md)
- [Bug 52: a forbidden layer was kept for good behind a policer](layers/bug-52-a-forbidden-layer-behind-a-policer.md)
- [Bug 53: a link just over an edge stayed a layer low](layers/bug-53-a-layer-low-at-an-edge.md)
- [Bug 58: a freeze at a new address (in part)](layers/bug-58-a-freeze-at-a-new-address.md)
- [Freezes that are left (open)](layers/bug-58-freezes.md)
- [One van of the whole fleet is frozen 1.9% of the time (open)](layers/bug-59-a-frozen-van.md)
- [A far viewer is dark, and a large keyframe keeps a layer away (open)](layers/bug-61-too-far-or-too-large.md)
- [Frames had the wrong layer's number around a change](layers/frames-with-a-wrong-layer.md)
- [Jitter behind a policer passed for its limit](layers/jitter-behind-a-policer-is-no-limit.md)
- [Keyframes that keep a rhythm kept a viewer low, or dark, for good](layers/keyframes-that-keep-a-rhythm.md)
- [A camera's pause put a thin link on the top layer](layers/pause-puts-thin-link-on-top.md)
- [A keyframe every 1.1 s cut every probe](layers/probes-that-keyframes-cut.md)
- [An overtaken packet is no loss](layers/reordering.md)
- [Repairs kept a thin link overflowing](layers/repairs-kept-a-thin-link-full.md)
- [Two searches that were given up, and left a viewer low](layers/searches-that-were-given-up.md)
- [Single viewers' bugs that fresh luck uncovers](layers/single-viewers-under-fresh-luck.md)
- [A slow camera's viewers lost their layer, or never had it](layers/slow-cameras-lost-their-layer.md)
- [Three bad spells that nobody had traced (open)](layers/three-bad-spells.md)
- [Three searches that kept a viewer a layer low (partly open)](layers/three-searches-that-stalled.md)

## operations

- [The history called a base layer good](operations/a-base-layer-called-good.md)
- [A relay that had never reached NATS did not say why](operations/a-bus-that-was-never-reached.md)
- [The history called a dark picture good](operations/a-dark-picture-was-called-good.md)
- [A dead relay raised HandshakesFail on all the others](operations/a-dead-peer-failed-our-handshakes.md)
- [A site whose link had died raised no alert](operations/a-dead-site-raised-no-alert.md)
- [A history was complete after its file had been replaced](operations/a-file-replaced-under-its-relay.md)
- [A first relay that could not ask stopped all events](operations/a-judge-that-could-not-ask.md)
- [`kill -9` of the demo left its relays running](operations/a-killed-demo-left-its-relays.md)
- [A camera's last event stayed false](operations/a-last-event-that-stayed-false.md)
- [A log that was not read stopped a relay's housekeeping](operations/a-log-that-is-not-read.md)
- [A lost relay's last event stood for good](operations/a-lost-relays-last-event-stood.md)
- [A relay whose machine changed its address took no camera again](operations/a-machine-that-changed-its-address.md)
- [Giving a relay `--state-dir` lost its history and events](operations/a-new-state-directory-lost-the-old.md)
- [A peer's empty record failed a search of the history](operations/a-part-with-no-spans.md)
- [A receiver kept a false state after a refusing firewall, a pause or a restart](operations/a-refusal-passed-for-a-death.md)
- [With DNS silent, `/metrics` and a stop waited for NATS](operations/a-relay-waited-for-dns.md)
- [A relay with two names counted twice](operations/a-relay-with-two-names-counted-twice.md)
- [A change of settings made the certificate worse](operations/a-reload-made-the-certificate-worse.md)
- [A removed relay's alias hid its replacement](operations/a-removed-relays-alias-hid-its-replacement.md)
- [Relays that drained together lost whole histories](operations/a-scale-in-lost-histories.md)
- [A search by camera joined two visits](operations/a-search-by-camera-joined-two-visits.md)
- [A history that was restored slowly under a running relay was dropped](operations/a-slow-restore-of-the-history.md)
- [A cluster that was split in two raised no alert](operations/a-split-raised-no-alert.md)
- [A relay whose disk hung never ended](operations/a-stop-that-waited-for-its-disk.md)
- [The camera's unit stopped when its ffmpeg ran out of memory](operations/a-unit-stopped-with-its-ffmpeg.md)
- [The history called a varying frame rate lost](operations/a-varying-rate-was-called-lost.md)
- [A viewing's id named another viewing](operations/a-viewings-id-named-another.md)
- [An export ended a search of the history](operations/an-export-ended-a-search.md)
- [The operator's page had a sixth of the round trip, and plots that stood still](operations/an-operator-was-told-a-short-round-trip.md)
- [Operators were told of a picture in the middle of an outage](operations/an-outage-was-called-a-picture.md)
- [Three complete lists of viewers that were false](operations/answers-from-samples.md)
- [A dead proxy raised no alert](operations/bug-a-dead-proxy-raised-no-alert.md)
- [An answer that could not be encoded was an empty success](operations/bug-an-answer-that-could-not-be-encoded.md)
- [Settings after an empty YAML document were ignored](operations/bug-settings-after-an-empty-document.md)
- [Small faults of settings and commands](operations/bug-small-faults-of-access.md)
- [The shipped unit killed the relay as it started](operations/bug-unit-kills-the-relay.md)
- [Folded or anchored YAML was misread](operations/bug-yaml-was-misread.md)
- [A comma in the config file was altered](operations/commas-in-the-config-file.md)
- [Events waited behind hung ones, or on a dead connection](operations/events-behind-hung-ones.md)
- [The alert for a wrong `--advertise` could not fire](operations/handshakes-that-were-given-up.md)
- [History was lost to replacements, and to many restarts](operations/history-was-not-copied-again.md)
- [The leads of the design, the core and the operator's tools, and their outcomes](operations/leads-of-the-core-that-were-left.md)
- [One flipped bit, or one wrong clock, erased the history](operations/one-bit-erased-the-history.md)
- [No webhook came while two relays could not reach the receiver](operations/only-two-relays-sent-webhooks.md)
- [Overload hid the cause that no faster core would mend](operations/overload-hid-the-true-cause.md)
- [Pages listed a relay twice](operations/pages-listed-a-relay-twice.md)
- [The operator's API left out relays without a word](operations/relays-that-the-operator-did-not-see.md)
- [Replacing relays in turn lost part of a large history](operations/replacing-relays-lost-a-large-history.md)
- [Restarts lost the events that were waiting](operations/restarts-lost-waiting-events.md)
- [NoRoomForAFailure counted seats that nobody could take](operations/seats-that-nobody-could-take.md)
- [The chart left the admin ports open](operations/the-chart-left-admin-ports-open.md)
- [The operator's page left a healthy relay, and the tutorial's pages died with theirs](operations/the-operators-page-left-a-healthy-relay.md)
- [Three set-ups failed as they were shipped](operations/three-set-ups-failed-as-shipped.md)
- [A viewing had time that was not watched](operations/time-that-was-not-watched.md)
- [No alert fired for an expired gateway token, or a closed port for video](operations/two-alerts-did-not-fire.md)
- [`camera.up` for a dead camera, and `camera.down` for a watched one](operations/up-for-a-dead-camera.md)
- [A drain counted viewers twice, and uplinks went by the whole IPv6 address](operations/viewers-counted-twice-and-uplinks-by-whole-address.md)
- [The list of viewers hid a silent relay's](operations/viewers-of-a-silent-relay.md)
- [Webhooks fell ever later while the first relay could not reach the receiver](operations/webhooks-fell-ever-later.md)
- [One wrong clock misdated a camera's webhooks for good](operations/webhooks-were-dated-ahead.md)
- [Four wrong answers to operators](operations/what-operators-were-told.md)

## publishers

- [Each base keyframe waits behind another layer's (open)](publishers/a-base-keyframe-behind-another.md)
- [A publisher on a busy host shed its top layer, on a link with room](publishers/a-busy-host-shed-a-resting-layer.md)
- [A main that could not hear kept its spare off](publishers/a-deaf-main-kept-its-spare-off.md)
- [A far camera stays dark after a flood on its uplink (open)](publishers/a-far-camera-after-a-flood.md)
- [A far namesake darkened a camera that was near](publishers/a-far-namesake-darkened-a-near-camera.md)
- [A far stock spare took the name from a main that was no further](publishers/a-far-stock-spare-outranked-its-main.md)
- [A rolling restart without NATS gave a name back to the earlier publisher](publishers/a-keepsake-gave-the-name-back.md)
- [A main publisher that was too late kept its spare dark](publishers/a-late-main-darkened-its-spare.md)
- [A late main took the name from its spare at each move, and for a delayed viewer](publishers/a-late-main-took-the-name-at-each-move.md)
- [One lost SYN put a WebSocket on the metered path](publishers/a-lost-syn-chose-the-metered-path.md)
- [A quarter of a WHIP encoder's picture was delivered as whole](publishers/a-marker-after-every-slice.md)
- [A dead modem that accepted connections kept a client dark](publishers/a-modem-that-answers-tcp.md)
- [A camera that could not leave a dead proxy was seen nowhere else](publishers/a-pull-past-a-dead-proxy.md)
- [A restarted stock encoder stayed displaced](publishers/a-restarted-encoder-stayed-displaced.md)
- [While a peer was silent, ffmpeg by WHIP was dark for 10 to 12 s](publishers/a-silent-peer-darkens-ffmpeg.md)
- [A slow WHIP encoder stayed dark](publishers/a-slow-whip-encoder-was-dark.md)
- ["Nobody is publishing", while the spare was](publishers/a-spare-was-denied.md)
- [Without NATS, a large cluster went on showing a displaced encoder](publishers/a-takeover-in-a-fleet-without-nats.md)
- [Bug 25: two frames with one capture time gave undecodable video](publishers/bug-25-two-frames-at-one-time.md)
- [Bug 26: a publisher that had been taken over came back](publishers/bug-26-a-displaced-publisher-came-back.md)
- [Bug 32: from a relay's sixth day, cameras could not measure their uplink](publishers/bug-32-sixth-day.md)
- [Bug 36: a plain WHIP layer that came back after hours blacked out every layer](publishers/bug-36-a-strangers-layer-that-comes-back.md)
- [Bug 38: no picture for a new viewer, once a camera's base layer has stopped](publishers/bug-38-no-base-layer.md)
- [Bug 49: a Go publisher that was held up for 1 s froze its viewers for 5 s](publishers/bug-49-a-backlog-of-keyframes.md)
- [Bug 50: a source with a delay exceeded the keyframe budget](publishers/bug-50-keyframes-of-a-delayed-source.md)
- [A camera's skipped numbers were free](publishers/bug-skipped-numbers-were-free.md)
- [ffmpeg's first keyframe by WHIP is too old to show (open)](publishers/ffmpegs-first-keyframe-is-late.md)
- [Frames that were dated in clumps kept viewers on a low layer](publishers/frames-dated-in-clumps.md)
- [One camera's upload froze another's picture](publishers/one-cameras-upload-froze-another.md)
- [One early keyframe made a healthy source freeze again and again](publishers/one-early-keyframe-darkened-jitter.md)
- [A waiting encoder's parameter sets were dropped with its pictures](publishers/parameter-sets-that-were-dropped.md)
- [The agent said that pictures were sent, and reached no relay](publishers/sent-to-no-relay.md)
- [A browser's smallest stream was called Medium or High](publishers/smallest-stream-ranked-above-larger-ones.md)
- [Two stock encoders were dark, and nothing said why](publishers/stock-encoders-dark-for-no-reason-given.md)
- [Stock encoders that were dark until they were restarted](publishers/stock-encoders-dark-until-restarted.md)

## recording

- [A backup doubled frames that were dated anew](recording/a-backup-doubled-frames-that-were-dated-anew.md)
- [A backup lost the last piece before a crash](recording/a-backup-lost-the-last-piece.md)
- [A backup spoilt clips](recording/a-backup-spoilt-clips.md)
- [A blank credentials file stopped the agent](recording/a-blank-credentials-file-stopped-the-agent.md)
- [A camera that slowed was misdated, or listed as damaged](recording/a-camera-that-slowed.md)
- [A camera that may have been kept dark ended with status 0](recording/a-camera-that-was-kept-dark-ended-with-status-0.md)
- [A changeover passed for a source with no video of its own](recording/a-changeover-passed-for-a-source-with-no-video.md)
- [A checksum was not written, and nobody was told](recording/a-checksum-that-was-not-written.md)
- [A clip began, or went on, where no decoder could](recording/a-clip-began-where-no-decoder-could.md)
- [A clip did not answer for the time asked for](recording/a-clip-did-not-answer-for-its-time.md)
- [A clip hid what came too late for it](recording/a-clip-hid-what-came-too-late-for-it.md)
- [A clip passed over recorded time in silence](recording/a-clip-passed-over-recorded-time.md)
- [A cut-off clip kept its true name, and a still got another's position](recording/a-clip-under-its-name-too-soon.md)
- [A closed reader or terminal killed `watch --save`](recording/a-closed-reader-killed-a-saved-picture.md)
- [A hang-up within the end of a sequence passed for a lost picture](recording/a-cut-farewell-passed-for-a-lost-picture.md)
- [A last picture that a hang-up cut off was counted nowhere](recording/a-cut-last-picture-was-counted-nowhere.md)
- [Keys that may not list never uploaded a damaged piece](recording/a-damaged-piece-was-not-uploaded.md)
- [RIST's buffer died with its receiver](recording/a-dead-rist-receiver.md)
- [A disk ran out of files](recording/a-disk-ran-out-of-files.md)
- [A disk that left stopped the camera, or could not come back](recording/a-disk-that-left-stopped-the-camera.md)
- [A disk that returned was not written](recording/a-disk-that-returned-was-not-written.md)
- [A recorded file began again when its decoder died](recording/a-files-dead-decoder.md)
- [MPEG-2 that was damaged from its first keyframe was listed as sound](recording/a-first-keyframes-damage-was-excused.md)
- [A flaw fixed the first piece's date too soon](recording/a-flaw-fixed-the-first-pieces-date.md)
- [A flight on another card was a hole](recording/a-flight-on-another-card-was-a-hole.md)
- [After a draining queue and one stall, the rest of a flight was recorded 12% fast](recording/a-flight-was-recorded-fast-for-good.md)
- [A forwarder's queue was given up after a minute](recording/a-forwarders-queue-was-given-up.md)
- [A hole was listed over recorded video](recording/a-hole-over-recorded-video.md)
- [A jump within a backlog misdated earlier frames](recording/a-jump-within-a-backlog.md)
- [A kill on a full or slow disk cost many seconds](recording/a-kill-on-a-full-or-slow-disk.md)
- [A flight's end is recorded again from a rendition whose timestamps are offset](recording/a-lagging-rendition-with-offset-timestamps.md)
- [A flight's last frame was lost with exit status 0](recording/a-last-frame-was-lost-with-status-0.md)
- [A disk that was mounted late, with little room, hid the flight beneath it](recording/a-late-disk-with-little-room.md)
- [A list of nothing did not say so](recording/a-list-of-nothing.md)
- [A long export left out later takes](recording/a-long-export-left-out-later-takes.md)
- [A long list with holes took quadratic time](recording/a-long-list-with-holes-was-quadratic.md)
- [A loss between two pieces was "not known"](recording/a-loss-between-pieces-was-not-known.md)
- [A loss of power with a lost disk could list a false hole](recording/a-loss-of-power-made-a-false-hole.md)
- [FLV by HTTP was recorded two frames early](recording/a-margin-was-taken-off-a-recordings-times.md)
- [A merge wrote through a link](recording/a-merge-wrote-through-a-link.md)
- [A disk that was not mounted yet cost the live picture](recording/a-missing-disk-cost-the-live-picture.md)
- [A sender in another format lost its first seconds over UDP](recording/a-new-senders-start-was-lost.md)
- [A recorded camera that serves one client stayed dark once its session was silent](recording/a-one-client-camera-is-not-called-again.md)
- [A pause that timestamps leave out misdated all after it](recording/a-pause-that-timestamps-leave-out.md)
- [A piece that followed a stall did not play by itself](recording/a-piece-after-a-stall-did-not-play.md)
- [A dead decoder cost the recording of a source that ffmpeg reads](recording/a-pipes-dead-decoder.md)
- [A playlist's frames were dated by when ffmpeg asked for them](recording/a-playlist-is-dated-by-when-it-is-asked.md)
- [A playlist lost pictures with its decoder, and at a stop](recording/a-playlists-dead-decoder.md)
- [HLS recorded video twice, or lost it, where bytes and numbers misled](recording/a-playlists-end-was-judged-by-bytes-and-numbers.md)
- [A proved loss was listed with no length](recording/a-proved-loss-had-no-length.md)
- [A proxy's page passed for the store](recording/a-proxys-page-passed-for-the-store.md)
- [A clip's receipt hid its holes](recording/a-receipt-that-hid-holes.md)
- [The page of recordings showed another shape, frame or take](recording/a-recording-in-another-shape.md)
- [After a stall of its disk, a recording did not go on](recording/a-recording-that-did-not-resume.md)
- [A reserve that had been used never came back](recording/a-reserve-never-came-back.md)
- [A packager's restart passed for a lagging copy, and a tidied flight for a restart](recording/a-restart-passed-for-a-lagging-copy.md)
- [A restarted sender was swallowed, or misdated](recording/a-restarted-sender-was-swallowed.md)
- [A full disk that got room killed the gateway, with all the video that waited](recording/a-returning-disk-killed-the-gateway.md)
- [A store that came back killed the gateway](recording/a-returning-store-killed-the-gateway.md)
- [A rollback hid pieces](recording/a-rollback-hid-pieces.md)
- [A rollback set good video aside](recording/a-rollback-set-good-video-aside.md)
- [`watch --save` hid its last hole, and called a refusal bad input](recording/a-saved-picture-hid-its-last-hole.md)
- [A second flight by HLS was never recorded](recording/a-second-flight-by-hls.md)
- [A second merge kept a short piece](recording/a-second-merge-kept-a-short-piece.md)
- [A sender of single slices lost its first group of pictures, and its last picture](recording/a-sender-of-single-slices.md)
- [Wrong times were called proved, after a clock was set back or a playlist paused](recording/a-set-back-clock-stayed-proved.md)
- [A disk that ran short killed the gateway, and lost it far more pieces than it needed to](recording/a-short-disk-killed-the-gateway.md)
- [A playlist with exact dates stayed 0.9 s early after a short pause](recording/a-short-pause-was-misdated.md)
- [A stream of under 4 kB that followed a container was not recorded](recording/a-short-stream-after-a-container.md)
- [A silence over UDP cost the recording its frames until the next keyframe](recording/a-silent-udp-port-was-closed.md)
- [A cache that was slow to read was dropped](recording/a-slow-cache-was-dropped.md)
- [A slow camera was all holes](recording/a-slow-camera-was-all-holes.md)
- [A small step in the timestamps misdated a recording](recording/a-small-step-misdated-a-recording.md)
- [A stall cost the recording all that was queued](recording/a-stall-cost-the-recording.md)
- [A stalled store kept a relay from starting](recording/a-stalled-store-kept-a-relay-down.md)
- [A stop cut off the backlog of a slow decoder](recording/a-stop-cut-off-a-slow-decoder.md)
- [A stop gave up on a recording's encoder that was still getting on](recording/a-stop-gave-up-on-an-encoder-that-was-getting-on.md)
- [A store ignored a conditional write](recording/a-store-ignored-a-conditional-write.md)
- [A store that stalled or stumbled stopped everything](recording/a-store-that-stalls-or-stumbles.md)
- [A store was called at another host than its URL had](recording/a-store-was-called-at-another-host.md)
- [A stream that followed a container was read away](recording/a-stream-that-followed-a-container.md)
- [A URL such as `ftp://` lost frames with its decoder, and at a stop](recording/a-url-that-only-ffmpeg-reads.md)
- [A viewer who opened an intra-refresh pilot had whole video listed as a loss](recording/a-viewer-made-a-false-loss.md)
- [`watch --save` with no camera saved nothing, and exited with 0](recording/a-watch-with-no-camera-saved-nothing.md)
- [A wrong clock expired new video](recording/a-wrong-clock-expired-new-video.md)
- [An agent in a gateway's directory started only once](recording/an-agent-beside-a-gateway-could-not-restart.md)
- [Three faults that kept an agent from starting to record](recording/an-agent-would-not-start-to-record.md)
- [A real outage cost what the camera had queued](recording/an-outage-cost-what-was-queued.md)
- [A file that could not be opened was overwritten](recording/an-unreadable-file-was-overwritten.md)
- [An upload was given up while it was on its way](recording/an-upload-was-given-up-on-its-way.md)
- [`watch --save` emptied an existing recording](recording/bug-05-save-empties-a-recording.md)
- [A valid frame ended a recording](recording/bug-06-a-valid-frame-ends-a-recording.md)
- [Bug 62, in part: a recording declared the base layer's size](recording/bug-62-a-recordings-size.md)
- [Chromium cannot play a recording of open GOPs](recording/chromium-cannot-play-open-gops.md)
- [Three untruths of a recording that had been copied](recording/copies-of-a-recording-told-untruths.md)
- [Pictures with no timestamps were misdated when their rate changed](recording/counted-pictures-were-misdated.md)
- [DASH showed and recorded an earlier flight as this one](recording/dash-recorded-an-earlier-flight.md)
- [DASH recorded an earlier flight, if its manifest had no date](recording/dash-took-a-leftover-for-its-first-segment.md)
- [Decoders that died slowly, or often, cost a recorded source its connection](recording/decoders-that-died-slowly-or-often.md)
- [Many pieces that kept failing held up all others](recording/failing-pieces-held-up-all-others.md)
- [Five faults of sources that are still open](recording/five-faults-of-sources-that-are-open.md)
- [A recording's frames waited for the next](recording/frames-that-waited-for-the-next.md)
- [Frames were dated after they came](recording/frames-were-dated-after-they-came.md)
- [Frames with no timestamps were misdated, or hung up on](recording/frames-with-no-timestamps-were-misdated.md)
- [Garbled frames were listed as sound, for six reasons](recording/garbled-frames-were-listed-as-sound.md)
- [Garbled pictures were listed as sound](recording/garbled-pictures-were-listed-as-sound.md)
- [HLS stayed with a rendition that had ended, or whose neighbour had another key](recording/hls-stayed-with-a-dead-rendition.md)
- [Late frames of a pipe were not recorded](recording/late-frames-of-a-pipe.md)
- [The leads of recording that were left](recording/leads-of-recording-that-were-left.md)
- [Lost B-frames lay before their hole](recording/lost-b-frames-lay-before-their-hole.md)
- [Lost HLS segments passed for a restart](recording/lost-segments-passed-for-a-restart.md)
- [Stills and clips of intra-refresh video with many slices were garbled](recording/many-slices-garbled-clips.md)
- [MPEG video of two sizes was one clip](recording/mpeg-of-two-sizes-was-one-clip.md)
- [Damaged MPEG-1, -2 and -4 was listed as sound](recording/mpeg-was-sound-without-a-check.md)
- [Notes of unchecked pieces filled the disk](recording/notes-of-unchecked-pieces-filled-the-disk.md)
- [One piece vouched for all before it](recording/one-piece-vouched-for-all.md)
- [One take's holes were hidden by another, or laid on it](recording/one-takes-holes-were-anothers.md)
- [Our own hang-up misdated late video](recording/our-own-hang-up-misdated-late-video.md)
- [Pictures of MPEG-TS with no timestamp shared the last one's](recording/pictures-with-no-timestamp.md)
- [Pieces stayed hidden beneath a mount point](recording/pieces-stayed-beneath-a-mount-point.md)
- [`watch` and `camera` at the ends of pipes](recording/pipes-that-never-ended.md)
- [A playlist of a rarer codec got no retry, and no restart was followed](recording/playlists-that-ffmpeg-read.md)
- [Times that were called proved were 2 to 4 s early](recording/proved-times-were-seconds-early.md)
- [Reading back starved the upload](recording/reading-back-starved-the-upload.md)
- [Recordings did not play in Firefox, stuck at holes, and lost their place](recording/recordings-in-firefox.md)
- [Recovery cut off sound video](recording/recovery-cut-off-sound-video.md)
- [RTMP lost the end of a flight](recording/rtmp-lost-the-end-of-a-flight.md)
- [An RTMP sender that wants acknowledgements lost the end of its flight](recording/rtmp-was-acknowledged-over-a-queue.md)
- [RTP dropped pictures with many small slices](recording/rtp-dropped-pictures-of-many-slices.md)
- [RTSP dropped the packets that waited at its end](recording/rtsp-dropped-what-waited-at-its-end.md)
- [Saved output was not synced](recording/saved-output-was-not-synced.md)
- [Segments that no list showed were lost with status 0](recording/segments-that-no-list-showed.md)
- [SRT dropped video that had arrived](recording/srt-dropped-a-backlog.md)
- [SRT lost the end of a flight](recording/srt-lost-the-end-of-a-flight.md)
- [SRT's recordings were dated late by its latency](recording/srt-recordings-were-dated-late.md)
- [The agent hung up on an encoder that had called again](recording/the-agent-hung-up-on-a-redial.md)
- [The live decoder decided what was recorded](recording/the-decoder-decided-what-was-recorded.md)
- [The last good copy was deleted or overwritten](recording/the-last-good-copy-was-deleted.md)
- [The last picture of a flight](recording/the-last-picture-of-a-flight.md)
- [The live encoder decided what was recorded](recording/the-live-encoder-decided-what-was-recorded.md)
- [The page of recordings, and keyframes that are no IDR pictures](recording/the-page-and-keyframes-that-are-no-idr.md)
- [The page of recordings, with VP9, open GOPs and pixels that are not square](recording/the-page-of-recordings-and-odd-sources.md)
- [The page of recordings stopped at a lost picture](recording/the-page-stopped-at-a-lost-picture.md)
- [Three fixes of sources did more harm than their bugs](recording/three-fixes-of-sources-did-more-harm-than-their-bugs.md)
- [Timestamps that ran fast misdated a recording](recording/timestamps-that-ran-fast.md)
- [Two takes passed for neighbours](recording/two-takes-passed-for-neighbours.md)
- [Two units shared a directory](recording/two-units-shared-a-directory.md)
- [Sources with no timestamps were misdated in bursts](recording/untimed-sources-in-bursts.md)
- [An upload passed over pieces](recording/upload-passed-over-pieces.md)
- [Uploads were slow, and out of order, after refused keys](recording/uploads-were-slow-after-refused-keys.md)
- [Valid video was not recorded](recording/valid-video-was-not-recorded.md)
- [Playlists of FLV or NUT were left to ffmpeg, and an MP4's colours were ignored](recording/what-only-a-playlists-container-said.md)
- [A stop lost what had reached the machine](recording/what-srt-holds-at-a-stop.md)
- [Frames with no timestamp kept a time that had proved wrong](recording/written-frames-are-dated-again.md)

## shared-links

- [A policer's bucket passed for room for a whole crowd](shared-links/a-bucket-passed-for-room-for-all.md)
- [A crowd was miscounted while one of its relays was unheard](shared-links/a-crowd-beside-a-relay-that-is-unheard.md)
- [A crowd filled its way back at a failover](shared-links/a-crowd-filled-its-way-back-at-a-failover.md)
- [A crowd that joined while its host was slow stayed a layer low](shared-links/a-crowd-that-joined-in-trouble.md)
- [A crowd whose link was halved in a ramp had no picture for over 2 s](shared-links/a-crowd-whose-link-falls-in-a-ramp.md)
- [With a top layer of over 5 Mbps, viewers at one address stayed on the base layer for good](shared-links/a-crowd-whose-ramps-end-too-late.md)
- [A far crowd stayed low for good after a dip or an outage](shared-links/a-far-crowd-after-a-dip.md)
- [A slow viewer took the office's level for its own](shared-links/a-level-that-was-only-watched.md)
- [A camera's pause passed for room on a crowd's link](shared-links/a-pause-passed-for-room.md)
- [A restart on a forbidden layer, in a crowd that had overfilled its link](shared-links/a-restart-in-an-overfilled-crowd.md)
- [Lists denied a second publisher after a failover](shared-links/a-rival-after-a-failover.md)
- [Viewers who share a policer but no address freeze each other: still open](shared-links/a-shared-policer-with-no-address.md)
- [Behind a proxy on the relay's machine, WebSockets escaped their site](shared-links/a-site-behind-our-own-proxy.md)
- [Without NATS, a site that has failed over does not all climb when its link comes back (open)](shared-links/a-site-that-does-not-regrow.md)
- [A site's viewers all climbed after they had all failed over](shared-links/a-site-that-failed-over-whole.md)
- [A slow viewer in an office changed layer every 10 to 20 s](shared-links/a-slow-viewer-in-an-office.md)
- [A stated capacity did not hold for all of a site's viewers](shared-links/a-stated-capacity-for-all-at-a-site.md)
- [A relay that heard no other neither kept to a stated capacity nor used it](shared-links/a-stated-capacity-on-a-relay-that-hears-no-other.md)
- [A crowd with room only for the base layer is frozen by its ramps](shared-links/a-thin-crowds-ramps.md)
- [A lone viewer was taken for a crowd after a failover](shared-links/a-viewer-that-is-its-own-neighbour.md)
- [A relay that woke counted a site's viewers a second time](shared-links/a-woken-relay-told-of-viewers-long-gone.md)
- [A layer low for minutes, after a host was busy](shared-links/after-a-busy-host.md)
- [An office with IPv6 was not known for one crowd](shared-links/an-ipv6-office-was-no-crowd.md)
- [A crowd's redials fill its own way back (nobody stays dark; the 2 s are missed)](shared-links/bug-35-redials-fill-the-way-back.md)
- [Bug 39: viewers with one address never left a base layer of 100 kbps](shared-links/bug-39-a-crowd-on-a-thin-base-layer.md)
- [Without NATS a crowd oscillated in lockstep, or stayed low](shared-links/bug-44-a-crowd-without-nats.md)
- [Without NATS, a crowd that grew changed layer in lockstep, and one that thinned climbed late](shared-links/bug-44-the-rest.md)
- [A crowd with no common address oscillated, and its latecomers froze everybody](shared-links/bug-45-a-crowd-with-no-address.md)
- [Two slow viewers outvoted their office](shared-links/slow-viewers-outvoted-their-office.md)
- [A viewer who takes its crowd for a download](shared-links/stragglers.md)
- [Two crowds that miss a promise with no fault (open)](shared-links/two-crowds-with-no-fault.md)

## tcp

- [A lossy WebSocket left a healthy relay, while video came on its subflows](tcp/a-lossy-websocket-left-a-healthy-relay.md)
- [A WebSocket kept a layer that took over 85% of a policer](tcp/a-policer-under-a-websockets-layer.md)
- [A viewer's own proxy runs BBR](tcp/a-proxy-that-runs-bbr.md)
- [A lossy WebSocket froze when a token that had been renewed expired](tcp/a-renewal-froze-a-websocket.md)
- [A short queue's first loss, and private links that dip together](tcp/a-short-queues-first-loss.md)
- [A sounding that ran out of time counted as cleared](tcp/a-sounding-that-ran-out-of-time.md)
- [A WebSocket behind a policer was dark, or kept a layer that filled it](tcp/a-websocket-behind-a-policer.md)
- [A WebSocket behind a queue of a few packets stayed low](tcp/a-websocket-behind-a-short-queue.md)
- [A far WebSocket never had a picture](tcp/a-window-too-small-for-a-keyframe.md)
- [Bug 27: two relays sent to one WebSocket viewer](tcp/bug-27-two-relays-on-a-websocket.md)
- [Bug 29: over TCP a relay sent frames over 400 ms old, and the checker did not look](tcp/bug-29-stale-frames-over-tcp.md)
- [Loss on a WebSocket passed for a policer](tcp/fades-that-pass-for-a-policer.md)
- [Searches that ended too soon](tcp/searches-that-ended-too-soon.md)
- [TCP sent a plain player stale frames again, and the sluice did not spare it every reset](tcp/tcp-sent-stale-frames-again.md)
- [Two relays sent video to a lossy WebSocket at a hop](tcp/two-feeds-at-a-hop.md)
- [What TCP held back behind a drop was read as the link](tcp/what-tcp-holds-back.md)

## telemetry

- [A clip missed KLV that trailed its picture](telemetry/a-clip-missed-trailing-klv.md)
- [A connection's first frames got telemetry from their future](telemetry/a-connections-first-frames-got-later-telemetry.md)
- [410 for a frame of the live run](telemetry/a-live-frame-was-called-gone.md)
- [A position that was matched only by arrival did not say so](telemetry/a-match-by-arrival-was-not-said.md)
- [A posted name hid KLV's value](telemetry/a-posted-name-hid-klvs-value.md)
- [A still that a proxy refused was blamed on the camera](telemetry/a-proxy-refused-a-still.md)
- [A frame that was sharpened, and then saved, had an earlier frame's position](telemetry/a-sharpened-still-had-an-earlier-position.md)
- [A slow first queue had positions from after its frames were taken](telemetry/a-slow-queue-had-later-positions.md)
- [A still crawled beside a download, on a link with no video](telemetry/a-still-crawled-beside-a-download.md)
- [A still froze video that another relay sent on its link](telemetry/a-still-froze-another-relays-video.md)
- [A still trickled over an idle link](telemetry/a-still-trickled-over-an-idle-link.md)
- [A still was lost to a paused relay, once its player had turned to another camera](telemetry/a-still-waited-for-a-paused-relay.md)
- [Turning to another camera lost the sharp still that was being saved](telemetry/a-still-was-lost-with-its-player.md)
- [An old keyframe was the "exact" newest still](telemetry/an-old-keyframe-was-the-newest-still.md)
- [KLV was lost beside sound, or if it was split](telemetry/klv-beside-sound-or-split.md)
- [KLV in RTSP led its picture](telemetry/klv-in-rtsp-led-its-picture.md)
- [KLV with no usable timestamp lagged by its link's delay](telemetry/klv-lagged-by-its-links-delay.md)
- [A frozen position stayed fresh if two packets were repeated in turn](telemetry/klv-that-was-repeated-in-turn.md)
- [KLV's time lacked its leap seconds](telemetry/klv-time-lacked-its-leap-seconds.md)
- [Late video got another moment's KLV](telemetry/late-video-got-another-moments-klv.md)
- [The leads of pictures, ages and positions that were left](telemetry/leads-of-pictures-that-were-left.md)
- [Live frames had an earlier flight's position](telemetry/live-frames-had-an-earlier-flights-position.md)
- [A repeated packet, or a post that had waited, passed for a new position](telemetry/old-telemetry-passed-for-new.md)
- [Posted positions went by another date than the recording's](telemetry/positions-by-another-date-than-the-recordings.md)
- [Frames had positions from across a step, or from before a stall](telemetry/positions-from-across-a-step.md)
- [After a reconnect, a clip had positions from 22 s before](telemetry/positions-from-before-a-reconnect.md)
- [Positions were matched before a frame's time was final](telemetry/positions-were-matched-too-soon.md)
- [A repeated KLV packet was new again after a redial](telemetry/repeated-klv-was-new-after-a-redial.md)
- [The page called a small picture sharp](telemetry/sharp-was-said-of-another-frame.md)
- [A publisher's Still ran after Close](telemetry/still-ran-after-close.md)
- [Sixteen stills cut a relay off from its peer](telemetry/stills-took-a-peers-connections.md)
- [Two sensors' KLV was merged](telemetry/two-sensors-klv-was-merged.md)
