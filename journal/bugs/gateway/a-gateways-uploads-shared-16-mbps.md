# All of a gateway's uploads shared 16 Mbps

**Found by** an independent test of the operator's tools. Ten pilots of 4 Mbps filled a disk of 200 MB beside an idle link.

**Cause.** Where no limit is known, a transfer takes 20 Mbps at most. An upload's own allowance can pass that, but grew from nothing, and took over two minutes to reach it. It stopped at 200 Mbps, of which 160 is video, and a gateway is sized for 200.

**Fix** (`archiver/pacer.go`). With no known limit it grows from those 20, by 3% a second, to what packet trains show or 1 Gbps. Congestion halves it, as before.

**Test.** A row of `TestAnUploadsShareOfTheUplink`.

**Cost.** A policer of over 20 Mbps, which packet trains do not show, is met two minutes sooner.
