# VP8 froze viewers on clean links

**Found by** an independent test. With the default layers, two viewers on clean links of 400 and 1,600 kbps had 4 and 22 gaps of over 200 ms in 126 s, on two moving clips. With H.264 they had none.

**Cause.** libvpx made the frame after each keyframe at the quantiser of the frame before it, which took up to 400 ms of the bitrate.

**The same mistake elsewhere.** A keyframe's bound was counted in the source's pictures. So from a source of 15 pictures a second, H.264's keyframes and those of VP8's top layer were allowed 267 ms of the bitrate, and not 133.

**Fix.** [The detail now returns over a second](../../decisions/cameras/the-frame-after-a-keyframe.md), which has the figures and the cost. The bound is in time.

**Tests.** `TestNoKeyframeFreezesALinkThatJustCarriesItsLayer`, of whose seven cases three fail without the fix, and `TestKeyframesTwiceASecondKeepToTheBitrate`. `lab/encoder/tight` runs the real programs.

**Still open.** A hovering camera can freeze such a link: `TestAHoverFreezesNoLinkThatJustCarriesItsLayer`.
