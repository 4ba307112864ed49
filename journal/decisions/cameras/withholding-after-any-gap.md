# Withholding after any gap that could have held a reference picture

**The problem.** A forwarder passed on one H.264 picture in three. Garbled pictures were shown live, and 75 of the recording's 90 were garbled while its holes covered about 10.
The check had learnt that this camera "always skips numbers". It also learnt an encoder's pauses and its keyframe interval, and forgave gaps that fitted them, so a keyframe that was lost out of turn could pass.
Each exception was a guess, and each had a loss that looked just like it.

**The rules now** (`camera/missing.go`). Nothing is learnt but the stream's pace.

1. A number or a reference that is left out is a missing picture, whatever the timestamps say.
2. A gap is doubted if it has room for the smallest loss that the next picture's numbers would not show.

The same code judges the live picture and the recording. A recording lists the first as `loss` and the second as `doubt`, and takes neither back.
`--source-lossless` turns the second rule off for gaps shorter than the numbers' period, and heeds the first only at a gap.

## What it costs

The share of pictures that are withheld from a healthy source. These are real encoders' headers at 30 frames a second, with made-up timestamps: 100 runs of a minute for each figure, before and after.

| Source | Skips 1 in 1,000 | 1 in 100 | 1 in 7 | The one after each keyframe | Jitter of 20 ms |
|---|--:|--:|--:|--:|--:|
| x264 `veryfast`, `-g 30` | 0.04%, 0.10% | 0.05%, 1.4% | 0.16%, 19% | 0, 96% | 0, 0.06% |
| the same, `-g 60` | 0.14%, 0.23% | 0.19%, 2.4% | 0.71%, 29% | 0, 98% | 0, 0.16% |
| `-g 30 -refs 2`, or x265 | 0, 0.05% | 0, 1.0% | 0, 14% | 0, 96% | 0, 0.05% |
| MPEG-2, `-g 30` | 1.2%, 1.2% | 13%, 13% | 76%, 77% | 95%, 96% | 11%, 1.1% |

A jitter of 10 ms costs nothing, before or after.

## Options

| Option | Outcome |
|---|---|
| Keep the learning, and end a habit sooner | A steady loss is a habit for as long as it lasts |
| Forgive gaps within five pictures of a keyframe, since encoders often skip there and seldom put two keyframes so near | It would remove the fourth column, and all of the cost in the third row. But two keyframes in a row are what two requests for one bring, and the second can be lost. Not taken: it is a guess, and the operator can say so by a flag |
| Take a doubt back when the next keyframe's `idr_pic_id` follows on | It rested on the learnt interval, or on that same five. `doubt` is true either way, so it went |
| Call any step of over 1.3 frames a gap | By arithmetic, one step in eight is then a gap at a jitter of 20 ms |
| That, unless the picture is on time by the clock of one of the last eight | Taken. A missing picture makes all later ones late, and jitter does not add up. No loss is missed in 3,000 streams, and 45 of the 1,000 that jitter by 20 ms have one needless doubt |

## A pace that fell by itself

On the real programs, x264 with timestamps that spread over 30 ms was dark for a third of the time. The long step to a late timestamp was left out of the pace as a gap, and the short one after it was counted.
So the pace fell, and more steps were gaps. The table has the doubts in a minute at `-g 30`, over 300 made-up streams, and how many of 300 single lost pictures made no gap.

| Spread of timestamps | 20 ms | 24 ms | 27 ms | 30 ms |
|---|--:|--:|--:|--:|
| The short step counts alone | 0.10, 0 | 0.76, 2 | 6.5, 7 | 17, 15 |
| The gap counts too, if the next step makes it up | 0.09, 0 | 0.59, 2 | 2.8, 11 | 7.6, 16 |
| **That, and otherwise neither counts** | 0.08, 0 | 0.54, 2 | 2.4, 11 | 5.9, 17 |

What is left at 30 ms is mostly steps that are as long as a lost picture's. A loss that makes no gap is still found by its numbers, unless it is a keyframe's that they hide.

**The numbers prove no more.** On the real programs, a spread of 30 ms was dark for 19% of 14 s, in three doubts. Two were before the picture after a keyframe, and one before the 17th, where `frame_num` has wrapped to 1.
Those pictures have the number that follows a lost IDR picture, and every other gap of one picture is already cleared by its number. With no B-frames x264 sends no order count (`pic_order_cnt_type` 2), and with one reference every list is alike. So the headers are the same in both cases, as `TestWithOneReferenceAPauseAndALostKeyframeHaveTheSameHeaders` shows.

## Other codecs

A steady loss passed in each of these too.

| Codec | What shows it |
|---|---|
| H.265 | A reference that did not come. That used to count only at a gap |
| MPEG-1 and -2 | The temporal reference, which was not checked at all. A place between two reference pictures that no B-frame fills is doubted (`camera/slots.go`) |
| MPEG-4 | The same, by its time increment, if its rate is fixed or its clock ticks no more than 60 times a second |
| AV1 | The order hint of each picture that is shown (`bitstream/hints.go`). It was at first left unread, as a limit. But libaom's stream fails to decode with two pictures in three gone, and its recording listed no hole. Live AV1 needs `--source-lossless`, so only recordings go by it |
| Sorenson, H.263, VP8, VP9, other MPEG-4 | Nothing, if it is there from the start: see [the limits](../../../docs/limits.md#a-loss-that-leaves-a-valid-stream). If it begins later, the fastest pace that the connection has kept |

A gap among a stream's first five pictures was never looked at, since its pace was not known yet. It is now judged once that is.

**A wrong guess.** B-frames after an intra picture were at first left unchecked, as if all of them led it. A forwarder that passed only those and the keyframes then had every picture shown.

**Tests.** `TestNoPictureOfAThinnedStreamPassesForWhole` compares checksums for ten encoders and four kinds of loss. `TestAPauseIsDoubtedJustWhereItCouldHideAKeyframe` pins the cost.
