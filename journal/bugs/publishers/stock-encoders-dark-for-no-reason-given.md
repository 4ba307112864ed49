# Two stock encoders were dark, and nothing said why

Found by a tester, with GStreamer.

## Payloads of over 1,430 bytes

**Cause.** They would not fit a datagram once the relay had added its headers, so they were dropped as malformed.

**Fix.** A stock encoder's are cut in two as they are taken in, up to 1,500 bytes. With `mtu=1450` the tester's encoder went from no frame to all of them. Larger ones fit no ordinary link. They are still dropped, and the relay logs that once for the session.

**Tests.** `TestAStockEncoderIsShownOrTheOperatorIsToldWhy` fails without it. `TestAPayloadThatIsCutSaysTheSame` has each kind of payload.

**What it cost.** Up to twice the packets for such an encoder's viewers, and two small allocations for each that is cut.

**What a tester then found.** Packets of over 2,048 bytes are larger than a relay reads, so it saw only that no keyframe came, and blamed intra-refresh. That advice now names the MTU too: `TestAnEncoderWhosePacketsAreTooLargeToArriveIsToldOfItsMTU`.

## H.264 with intra-refresh: still open

Such an encoder answers a request for a keyframe with a refresh, and no IDR picture. Taking a recovery point for a keyframe was weighed and not tried: a viewer would be shown undecodable frames for a whole period, at every join and change of layer, and browsers' decoders want an IDR picture to start on.

The relay now logs, once for the session, an encoder that has owed a keyframe for 12 s, with the remedy: `TestAKeyframeThatNeverComesWhenAskedForIsToldOf`. Viewers are still told only that the picture is starting. `TestAStockEncoderWithIntraRefreshIsShown` is expected to fail.
