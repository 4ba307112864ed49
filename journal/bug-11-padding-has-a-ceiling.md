# Bug 11: padding had no ceiling

**How it showed.** A camera that sent 200 kbps and claimed 1 Gbps had four honest viewers sent 1 GB of padding in 8 s. Two viewers that lied about
jitter drew 690 MB in 5 s. With that lie closed, the hostile-peer search still drew 159 Mbps by a viewer's lies and over 300 by a camera's.

**Cause.** A probe's rate rests on the camera's claims, and a ramp's length on the viewer's reports. Nothing bounded the result.

**Fix.** A ramp aims at no more than 550 ms of queue. And `feed/padding.go` has a ceiling that rests on nobody's word: 8 Mbps and twice
the video really sent, after 4 MB, and no train faster than 100 Mbps. Parity that stands in for padding counts, and so does padding that a player without RTX
asks for again. No probe starts while half the burst is spent. Claims cannot be checked against what comes: an honest camera that looks at a wall sends far less than its rate.

The two cases of the search now draw 11 and 17 Mbps at their peak, video included. The pinned scenarios use at most 27% of the burst, and their reports are unchanged.

**Cost.** A ramp past about 40 Mbps is cut short, so a shared link's capacity is read less well for layers far above ours. A lone viewer still climbs to one of 21 Mbps.

**Tests.** `TestACamerasBoastDrawsBoundedPadding`, `TestASweepEndsHoweverMuchQueueItIsToBuild`, `TestTheCeilingOnPaddingLetsAViewerClimbToAFastLayer`.
On real sockets, `TestACameraThatBoastsOfItsRatesHarmsNobodyElse` and, in `make test-floods` only, `TestAViewerThatLiesAboutJitterDrawsBoundedPadding`.

**Left.** A lying camera can still cost each of its own viewers 8 Mbps. The test of a far viewer's way back (`--max-asymmetry`) is not under this
ceiling, since one that was cut short could pass wrongly. It has bounds of its own: bursts of 120 KB, and 12 Mbps.
