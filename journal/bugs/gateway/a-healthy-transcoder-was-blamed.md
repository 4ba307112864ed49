# A healthy transcoding gateway was blamed

**Found by** a review and an independent test of `e0295162`, on real processes.

| How it showed | The cause | The fix |
|---|---|---|
| One pilot with no keyframe to begin from made a gateway shun its transcoder, and refuse ten other pilots as full | Any camera that gave no picture there was held against it | It is blamed only if it has failed by itself, or it or another has decoded that stream |
| `TranscodingPeerFailing` fired for good on a healthy site from the chart | The chart's name leads to all gateways, and another zone's counted as failing | They count as neither, if the addresses include the gateway itself. A peer of another zone that is named by itself is still a mistake |

The tests are in `transcode/link/blame_test.go`. One shows that a transcoder which gives no picture where the gateway does is still blamed. The tests' `zone` gained a field for a stand-in at home, which changes no other test.
