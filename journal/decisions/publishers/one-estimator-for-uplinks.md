# A camera's uplink on the viewers' estimator

**The problem.** `upload` had [its own estimators, prober and pacer](uplink-shedding.md), for much the same question as a viewer's link asks. It also did badly beside an upload:
a third of `cameras/upload` broke a promise.

## What is shared, and what is not

The uplink now has the viewers' `bwe.Estimator`, with its prober, their selector and their `send.Pacer`. The ladder differs: each rung needs what those below it do as well, and the band
lies at 95 to 97% of the link and not at 85%. The package's own prober, pacer, limit and TCP detector are gone, and it has 1,810 lines where it had 2,110.

We first gave the estimator everything, shedding included. That failed 9 cases of the package's tests, broke `hard-uplinks.yaml` 118 times in four seeds, and shed layers on ample links with
3 ms of jitter. A viewer has 15% to spare and a camera 5%, so on an uplink each keyframe is an overuse. And a needless shed costs every viewer of the camera. So four things stay the uplink's own:

| | Why the estimator cannot do it | Without it |
|---|---|---|
| `shortage` says when a layer goes | GCC's overuse comes with every keyframe | as above |
| `bottleneck` measures packet pairs | A camera that carries all its layers never probes, so the estimator has no width to tell others' queue by | beside TCP, 90.8% good and not 98.5% |
| `losses` tells overflow from chance | The gauge's test is too slow at 30 packets a second, and gives neither a rate nor a burst length | `thin-policed-uplink` breaks on 41 seeds of 60, not 2 |
| `policer` remembers that rate | The estimator reads a policer only from probes, and took a bucket of three packets for a link twice as fast | the same breaks on 11 of 60, not 2 |

`crossTraffic` keeps the few facts about a queue that the first seconds need, before the estimator has called it elastic. Repairs and parity are still written twice, since a feed has
one stream and a publisher one for each layer, and cascades are not paced at all.

## What the sweeps showed

Each row is a class of violations, and each count is of seeds. Other changes came between the rows, so only the two figures of one row compare.

| What happened | The mend | Before | After |
|---|---|--:|--:|
| Our own TCP detector took a shaper's queue for TCP's, and missed BBR | The estimator's `Elastic`, given the pairs' rate | 13 of 100 `upload`, 8 `shaped-uplink` | 2, 0 |
| After any drop, packets left singly. Behind CoDel that froze the picture, most likely since pairs became too few to pace by | Singly only behind a policer or a short queue, in an overflow, and beside TCP | 7 of 60 | 0 |
| A keyframe met TCP's full queue in bursts, and lost more than parity covers | Singly beside TCP | 4 of 200 | 0 |
| The pace kept to the estimate, which TCP's slow start or a cliff leaves far too low | It keeps to what the link is serving now, and not at all while the queue may be TCP's | sheds at TCP's start | none in the tests |
| A link just at the layers' rate froze after a minute or two, and a probe's own overflow shed a layer | A marginal link is strain, a probe's overflow is not, and a layer needs 3% to come back | 8 of 300 at the edge | 0 of 450 |
| Parity and doubled repairs filled a thin link that batches made seem fast | Their room goes by the estimate too | 89 to 94% good | 99 to 100% |
| After a cliff the base layer waited for a queue that had already drained | The forecast goes by what is in flight | 8 of 600 | 1 |
| A few chance losses close together read as a policer at the video's rate, and shed a layer | It takes two overflows | 2 traced in 500 fault schedules | no shed in 400 |

**Wrong guesses.** Probing first just above the known limit, to be gentle, made CoDel's freezes more frequent (13 of 60, from 7): the harm lay in the single packets. Slowing down at the crest of TCP's
queue broke 28 seeds of 200 where 4 had broken, since the backlog did more harm than the drops. Letting a lone base layer into a longer queue mended the cliff, and broke `uplink-falls-to-base` on 83 of 600.
A companion of 150 bytes is too small to measure by: on 8 Mbps it is under the reports' resolution, and layers came back beside TCP on a rate that was half as high again as the truth.

**Switched off in turn**, on 200 seeds of `cameras/upload` and `search/uplinks`. With everything on, 9 and 25 broke, and the picture was good 99.55% and 96.18% of the time.

| Off | Broken | Good | |
|---|--:|--:|---|
| Treating a queue of 3 s as standing: the base layer enters it, and layers come back by their share | 11, 26 | 96.24%, 95.61% | stays |
| Taking a share beside TCP, in place of probing | 12, 26 | 99.48%, 95.85% | stays |
| Single packets where the estimator finds a short queue | 9, 26 | 99.56%, 95.86% | stays, narrowly |
| Patience only for a queue that came out of a calm | 10, 27 | 99.51%, 95.97% | stays, narrowly |
| Dropping the estimator's bounds at a shed | 9, 25 | 99.55%, 96.09% | went |
| Counting an overflow of TCP's deep queue as strain | 10, 25 | 99.55%, 96.27% | went |
| Waiting for TCP to give way before taking a share | 9, 25 | 99.55%, 96.18% | went |
| Putting probes off while the base layer is short | 9, 26 | 99.56%, 96.30% | went |

## Where it stands

`survey cameras search/uplinks --seeds 1-100`, which are seeds that we worked on. "Before" is `2feb3eb`, with the former governor and the viewers' first policy, and "after" is `0448e0b`.
Cases of 100 that break a promise, and good picture:

| | Before | After |
|---|--:|--:|
| `cameras/tight-uplink` | 0, 100% | 0, 100% |
| `cameras/shaped-uplink` | 7, 99.92% | 1, 99.99% |
| `cameras/cellular-uplink` | 0, 99.99% | 4, 99.30% |
| `cameras/upload` | 33, 93.47% | 4, 99.80% |
| `cameras/awful-viewer` | 9, 96.17% | 8, 96.17% |
| All of `cameras`, 1,300 cases | 6.8%, 98.88% | 3.4%, 99.37% |
| `search/uplinks` | 14, 96.77% | 14, 95.93% |
| `hard-uplinks.yaml`: seeds of 48 that break | 6 | 1 |

`cellular-uplink` was worse there because the pacer had begun to wait, after each cluster, for its queue to drain at the last known limit. On a link that has since grown, that backs the video up, which ends the search.
An uplink no longer waits so: of 200 cases 2 break where 7 did, and the picture is good 99.99% of the time.

One awful viewer leaves the others of a tight uplink alone: in `cameras/awful-viewer` their picture was good 100% of the time, on 60 seeds with the ideal encoder and on 30 each with x264's and our agent's frames.
Their own links are wide there. [Neighbours on tight links](one-viewers-keyframes.md) are another matter.

On real sockets, a drill of 100 s with a tight uplink, a policer, a fall to 800 kbps, an upload and one awful viewer broke no promise, and froze nobody but that viewer.

**A link that is just enough.** The pace was never under 103% of the video's rate, so that a link too narrow would show. On a link with 1.5% to spare and a queue of 40 ms, that filled the queue
after each keyframe, and its losses froze a viewer in `hard-uplinks.yaml`. Where packet pairs put the link between the two rates, the least pace is now the video's own. On 216 such uplinks the frozen share fell from
0.008% to 0.004%. Our first guess, to shed an optional layer at its first overflow, froze more: 0.013%.

## What still falls short

- `go test ./internal/send/upload -seeds 20` fails 13 runs of about 1,460, where the former code failed 5. Ten are at ten frames a second, eight of them with 2% loss on a link that is 81% full. We found no one cause.
- On the search's odd uplinks it is no better than before. Several cameras on one uplink are the worst of them: each takes the others for TCP now and then.
- Most of what still breaks in `cameras` is on viewers' links: scenes that change, stock Chromium on a still scene, and the awful viewer's own picture.
