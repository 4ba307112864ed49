# Bug 11: padding had no ceiling

Found by the security review.

**How it showed.** A camera that sent 200 kbps and claimed 1 Gbps had four honest viewers sent 1 GB of padding in 8 s. Two viewers that lied about
jitter drew 690 MB in 5 s. With that lie closed, the hostile-peer search still drew 159 Mbps by a viewer's lies and over 300 by a camera's.

**Cause.** A probe's rate rests on the camera's claims, and a ramp's length on the viewer's reports. Nothing bounded the result.

**Fix.** A ramp aims at no more than 550 ms of queue. And `feed/padding.go` has a ceiling that rests on nobody's word: 8 Mbps and twice
the video really sent, after 4 MB, and no train faster than 100 Mbps. Parity that stands in for padding counts, and so does padding that a player without RTX
asks for again. No probe starts while half the burst is spent. Claims cannot be checked against what comes: an honest camera that looks at a wall sends far less than its rate.

The two cases of the search now draw 11 and 17 Mbps at their peak, video included. The pinned scenarios use at most 27% of the burst, and their reports are unchanged.

The ceiling brought a bug of its own. The probe for a layer of 25 Mbps is over 5 MB, so it was always cut short, and viewers on idle links stayed on 2 Mbps for good.
Now the burst is four seconds of the fastest layer that the camera has really sent, counted in bytes as they arrive, between 4 and 16 MB. A relay that pulls
the camera has not seen that layer, so a feed whose padding runs out demands it for 15 s. `regressions/fast-top-layer.yaml` breaks `right_layer` without either part,
and holds on 21 seeds with both. Searching for smaller token buckets instead was tried, and left viewers behind fast policers on a forbidden layer.

It still kept viewers from a layer of 45 Mbps or more, and from a still camera's of 25. [That is mended too](../layers/a-layer-beyond-the-ceiling.md), and the ceiling is as it was.

**Cost.** On a relay that pulls it, a viewer reaches a layer of 25 Mbps in up to 6 s, where it took 2.

**Tests.** `TestACamerasBoastDrawsBoundedPadding`, `TestASweepEndsHoweverMuchQueueItIsToBuild`, `TestTheCeilingOnPaddingLetsAViewerClimbToAFastLayer`.
On real sockets, `TestACameraThatBoastsOfItsRatesHarmsNobodyElse` and, in `make test-floods` only, `TestAViewerThatLiesAboutJitterDrawsBoundedPadding`.

**Left.** A lying camera can still cost each of its own viewers 8 Mbps. The test of a far viewer's way back (`--max-asymmetry`) is not under this
ceiling, since one that was cut short could pass wrongly. It has bounds of its own: bursts of 120 KB, and 12 Mbps.

**The hostile search's own ceiling** still allowed only 4 MB after the burst was deepened, and so failed on 6 of 5,000 fresh seeds. In each, a lying camera had really sent 1.5 to 6 MB of one layer in a second.
It now meters what its cameras send, and allows four seconds of that, from 4 to 16 MB, as `docs/security.md` does. For any slower camera it is as it was.
A first form credited bytes that the relay had thrown away, and so missed a ceiling of twice the rate. It goes by the lesser of its own count and the relay's, and catches that and three other worse ceilings, as the old one did.
