# The link model beside the kernel

**Problem.** Our links had one TCP, a textbook Reno, and no shaper. Real downloads are CUBIC or BBR, and a real hotel limits its guests
with a token bucket, which [had already hidden a probe](kernel-check.md) from us. A model that we wrote and never compared would only
flatter us in new ways. So each is set beside Linux (7.3), by `scripts/netem-check`. `go run ./lab/netem/kernelcheck` prints the
tables again from the kept figures, and that package's tests hold the model to them.

## The shaper

On [the service curve](link-model.md), a shaper is a drop-tail queue whose packets may run ahead by the depth of the bucket. It keeps a list
of those that wait, since `tbf` limits whole packets. We sent UDP through `tbf`, took the kernel's stamp of each departure, and gave the model
the same times of entry:

| load | capacity, size, burst | packets | dropped: kernel / model | by one alone | departures differ by, ms: p50 | p95 | most |
|---|---|---|---|---|---|---|---|
| bursts within the bucket | 5Mbps, 200ms, 40ms | 80 | 0 / 0 | 0 | 0.00 | 0.05 | 0.06 |
| bursts beyond it | 5Mbps, 200ms, 40ms | 200 | 0 / 0 | 0 | 0.07 | 0.09 | 0.13 |
| bursts that overflow | 2Mbps, 100ms, 40ms | 200 | 88 / 88 | 0 | 0.11 | 0.13 | 0.13 |
| paced at 90% | 2Mbps, 100ms, 20ms | 100 | 0 / 0 | 0 | 0.04 | 0.10 | 0.12 |
| paced at 170% | 2Mbps, 100ms, 100ms | 200 | 43 / 43 | 0 | 0.08 | 0.11 | 0.20 |
| frames of mixed sizes at 130% | 1Mbps, 150ms, 60ms | 210 | 14 / 14 | 0 | 0.09 | 0.12 | 0.13 |
| probes on a bucket of two packets | 400kbps, 300ms, 60ms | 64 | 0 / 0 | 0 | 0.08 | 0.12 | 0.13 |

Four runs of it were alike, and nothing needed mending. `size` is `tc`'s `limit`. Its `latency` adds the bucket to that, so
`burst B latency L` is our `size: L+B`.

## TCP

The kernel's flows cross a TUN device, and behind it the model's own bottleneck and delay, so that only the senders differ. A qdisc would not do:
TCP holds back rather than overflow a queue on its own host. Beside the flows runs video at a constant rate, 30 frames a second, which never
backs off. A run is 200 s, less the first 20. The period is the time between falls of the queue from its top fifth to its bottom fifth.

### What the first version got wrong

It was one sender that acknowledged every packet, with the three algorithms as published. Throughput was right at once, and would have been with
almost any sender: it is the queue and the video's loss that tell. Each row keeps the changes above it. Links are one way, then queue.

| change | where it showed | before | after | kernel |
|---|---|---|---|---|
| an acknowledgement for every second packet (56528ea) | video's loss beside 4 CUBICs; 6 Mbps, 20 ms, 200 ms | 1.99% | 0.94% | 0.83 to 0.90% |
| BBR sends in pairs (0a8ca36) | video's loss; 10 Mbps, 40 ms, 20 ms | 4.43% | 2.09% | 1.92 to 2.09% |
| acknowledgements are 0.5 ms late on average (0a8ca36) | median queue of a lone BBR; 6 Mbps, 20 ms, 200 ms | 15 ms | 53 ms | 36 to 64 ms |
| its window is rounded up after all is added (0a8ca36) | median queue of 4 BBRs, on the same link | 135 ms | 154 ms | 158 to 161 ms |
| it spots policers (d241082) | its loss behind a 3 Mbps policer | 15.4% | 11.9% | 12.9 to 13.1% |
| flows meet the link's jitter and batches (d241082) | BBR's median queue with both | 42 ms | 50 ms | 50 to 52 ms |
| its recovery lasts while losses go on (c1eb57d) | loss of 3 BBRs behind a short shaper; their fairness | 4.0%; 1.00 | 9.6%; 0.87 | 10.6%; 0.88 |

- **Wrong guess:** we put BBR's short queue down to delayed acknowledgements, through its allowance for bunching. They changed nothing.
  BBR paces at 99% of the highest rate that it has seen, so on a perfect path it drains its own queue, and with 1% of noise in its samples it fills
  its whole window. With 0.2 ms of noise the lone flow's queue was 18 ms, and with 0.5 ms, 53. **That 0.5 ms is the one fitted constant**, and it is
  fitted to a busy host. The others are Linux's.
- The last three links of each table were added after all but the last change, to see whether we had only fitted the first eighteen. CUBIC and Reno held.
  BBR lost too little on two, which led to that change. It mended one, and made the other worse (0.21% to 0.04%, against 0.98%).
  Ending recovery once the first round's losses were repaired was tried too, and gave 5.3%.
- We measured the kernel four times, with 15, 15, 18 and 21 links; the ranges above are of those runs. In the third the host was late with over 1% of packets.
  The fourth is kept, and shown below.

### What still differs

- **Several BBR flows that only just overflow a buffer lose too little**: 2.7% against 6.5% for eight, and 0.04% against 1.0% for two on a slow link.
  BBR's median queue is mostly within 10%, and at worst a quarter short. Loss is what the windows hold beyond the buffer, so a small error is a large one there.
  This flatters us, and we did not find its cause.
- CUBIC under 1% of random loss gets 2.0 Mbps where the kernel gets 2.4. On slow links its sawtooth can be 5.6 s for 3.3.
- Reno is left as it was, with an ideal receiver, since every older scenario's run rests on it. Its queue is right. Beside many flows it costs the video
  too much loss (0.93% against 0.13% for eight), as CUBIC did before acknowledgements were delayed.
- Acknowledgements take the way back's delay, and meet nothing else there. Reordering never reaches a download. The CoDels were not compared: this kernel has none.
  Nor has it a later BBR than version 1.

### CUBIC, kernel / model

| capacity, one way, queue | flows | video | Mbps | loss, % | video's loss, % | queue p5, ms | p50 | p95 | period, s |
|---|---|---|---|---|---|---|---|---|---|
| 6Mbps, 20ms, 200ms | 1 | none | 6.0 / 6.0 | 0.11 / 0.09 | 0.00 / 0.00 | 131 / 132 | 165 / 160 | 197 / 196 | 5.6 / 5.6 |
| 6Mbps, 20ms, 200ms | 1 | 1.27Mbps | 4.7 / 4.7 | 0.16 / 0.14 | 0.37 / 0.43 | 136 / 137 | 165 / 165 | 195 / 195 | 5.1 / 5.1 |
| 6Mbps, 20ms, 200ms | 1 | 3.685Mbps | 2.4 / 2.3 | 0.31 / 0.20 | 0.80 / 0.36 | 153 / 149 | 178 / 171 | 196 / 195 | 3.0 / 4.7 |
| 6Mbps, 20ms, 200ms | 4 | 1.27Mbps | 4.7 / 4.7 | 0.61 / 0.50 | 0.83 / 0.65 | 153 / 152 | 184 / 183 | 197 / 197 | 2.8 / 3.2 |
| 1500kbps, 30ms, 300ms | 1 | 325kbps | 1.2 / 1.2 | 0.69 / 0.66 | 0.39 / 0.26 | 199 / 191 | 250 / 240 | 290 / 288 | 3.3 / 5.6 |
| 10Mbps, 10ms, 100ms | 2 | 1.27Mbps | 8.7 / 8.7 | 0.14 / 0.13 | 0.10 / 0.03 | 68 / 67 | 88 / 87 | 97 / 97 | 2.6 / 3.0 |
| 10Mbps, 40ms, 20ms | 1 | 1.27Mbps | 8.2 / 8.6 | 0.13 / 0.03 | 0.01 / 0.00 | 0 / 1 | 8 / 14 | 17 / 18 | 3.5 / 4.1 |
| 10Mbps, 100ms, 100ms | 1 | 1.27Mbps | 8.7 / 8.7 | 0.11 / 0.10 | 0.01 / 0.04 | 19 / 23 | 56 / 56 | 96 / 97 | 6.7 / 6.4 |
| 10Mbps, 100ms, 300ms | 3 | 1.27Mbps | 8.7 / 8.7 | 0.41 / 0.37 | 0.16 / 0.10 | 174 / 178 | 238 / 241 | 296 / 296 | 6.2 / 6.4 |
| 40Mbps, 15ms, 60ms | 1 | 3.685Mbps | 36.3 / 36.3 | 0.01 / 0.01 | 0.00 / 0.00 | 34 / 34 | 45 / 46 | 57 / 57 | 6.9 / 6.9 |
| 40Mbps, 15ms, 60ms | 8 | 3.685Mbps | 36.3 / 36.3 | 0.21 / 0.19 | 0.05 / 0.05 | 45 / 44 | 54 / 53 | 59 / 59 | 1.5 / 1.6 |
| 10Mbps, 25ms, 100ms, loss 1% | 1 | 1.27Mbps | 2.4 / 2.0 | 0.97 / 1.05 | 0.98 / 0.98 | 0 / 0 | 0 / 0 | 3 / 3 | 2.0 / 1.7 |
| 10Mbps, 25ms, 100ms, loss 2%, lasts 30ms | 1 | 1.27Mbps | 6.8 / 6.9 | 1.73 / 1.81 | 2.13 / 2.07 | 0 / 0 | 5 / 5 | 68 / 69 | 18.0 / 22.5 |
| 5Mbps, 30ms, shaper, 200ms, burst 40ms | 1 | 1.27Mbps | 3.7 / 3.7 | 0.19 / 0.22 | 0.09 / 0.08 | 125 / 98 | 159 / 154 | 193 / 191 | 5.0 / 5.3 |
| 5Mbps, 20ms, policer, 200ms | 1 | 1.27Mbps | 3.7 / 3.7 | 1.89 / 2.03 | 0.78 / 0.79 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 3Mbps, 40ms, policer, 1s | 2 | 325kbps | 2.7 / 2.7 | 2.85 / 2.63 | 0.27 / 0.35 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 20Mbps, 15ms, 200ms, jitter 3ms, batch 8ms | 1 | 1.27Mbps | 18.7 / 18.7 | 0.06 / 0.04 | 0.00 / 0.01 | 134 / 136 | 164 / 164 | 196 / 196 | 7.8 / 7.5 |
| 8Mbps, 20ms, 100ms, a fall to 2Mbps, an outage | 1 | 325kbps | 5.5 / 5.5 | 0.24 / 0.24 | 1.23 / 1.27 | 59 / 56 | 92 / 94 | 381 / 381 |  |
| 2500kbps, 75ms, 500ms | 2 | 1.27Mbps | 1.2 / 1.2 | 1.35 / 1.29 | 1.09 / 1.03 | 377 / 372 | 454 / 446 | 492 / 492 | 6.7 / 8.2 |
| 25Mbps, 50ms, shaper, 50ms, burst 10ms | 3 | 3.685Mbps | 21.3 / 21.3 | 0.07 / 0.07 | 0.10 / 0.08 | 17 / 13 | 37 / 37 | 47 / 47 | 4.1 / 4.9 |
| 15Mbps, 45ms, 10ms back, 150ms, loss 0.1% | 2 | 325kbps | 13.8 / 13.6 | 0.10 / 0.11 | 0.09 / 0.13 | 0 / 0 | 10 / 5 | 40 / 46 | 20.0 / 25.7 |

### BBR, kernel / model

It has no sawtooth, and its period is mostly that of its look at the empty path, every 10 s.

| capacity, one way, queue | flows | video | Mbps | loss, % | video's loss, % | queue p5, ms | p50 | p95 | period, s |
|---|---|---|---|---|---|---|---|---|---|
| 6Mbps, 20ms, 200ms | 1 | none | 5.9 / 5.9 | 0.00 / 0.00 | 0.00 / 0.00 | 15 / 16 | 54 / 52 | 78 / 64 | 12.0 / 10.0 |
| 6Mbps, 20ms, 200ms | 1 | 1.27Mbps | 4.6 / 4.6 | 0.00 / 0.00 | 0.00 / 0.00 | 26 / 26 | 80 / 75 | 92 / 85 | 4.7 / 2.0 |
| 6Mbps, 20ms, 200ms | 1 | 3.685Mbps | 2.3 / 2.3 | 0.00 / 0.00 | 0.00 / 0.00 | 46 / 40 | 135 / 113 | 163 / 139 | 12.0 / 10.6 |
| 6Mbps, 20ms, 200ms | 4 | 1.27Mbps | 4.7 / 4.7 | 0.00 / 0.00 | 0.00 / 0.00 | 60 / 56 | 161 / 154 | 176 / 167 | 6.0 / 5.8 |
| 1500kbps, 30ms, 300ms | 1 | 325kbps | 1.2 / 1.2 | 0.00 / 0.00 | 0.00 / 0.00 | 31 / 20 | 150 / 148 | 178 / 181 | 9.0 / 9.0 |
| 10Mbps, 10ms, 100ms | 2 | 1.27Mbps | 8.6 / 8.6 | 0.00 / 0.00 | 0.00 / 0.00 | 32 / 32 | 60 / 56 | 68 / 62 | 2.8 / 4.1 |
| 10Mbps, 40ms, 20ms | 1 | 1.27Mbps | 8.6 / 8.6 | 2.93 / 2.91 | 1.93 / 2.29 | 4 / 4 | 14 / 15 | 19 / 19 | 1.1 / 1.2 |
| 10Mbps, 100ms, 100ms | 1 | 1.27Mbps | 8.4 / 8.4 | 1.28 / 1.23 | 0.96 / 0.83 | 6 / 5 | 61 / 61 | 97 / 97 | 10.0 / 10.6 |
| 10Mbps, 100ms, 300ms | 3 | 1.27Mbps | 8.5 / 8.5 | 0.70 / 0.38 | 0.33 / 0.25 | 15 / 10 | 279 / 271 | 297 / 297 | 11.2 / 11.2 |
| 40Mbps, 15ms, 60ms | 1 | 3.685Mbps | 35.4 / 35.5 | 0.01 / 0.00 | 0.00 / 0.00 | 7 / 7 | 37 / 35 | 47 / 40 | 4.6 / 2.5 |
| 40Mbps, 15ms, 60ms | 8 | 3.685Mbps | 35.9 / 35.8 | 6.46 / 2.69 | 2.62 / 1.39 | 34 / 30 | 59 / 58 | 60 / 60 | 1.5 / 1.2 |
| 10Mbps, 25ms, 100ms, loss 1% | 1 | 1.27Mbps | 8.4 / 8.4 | 0.98 / 0.99 | 0.98 / 1.01 | 11 / 11 | 54 / 41 | 75 / 64 | 10.6 / 10.0 |
| 10Mbps, 25ms, 100ms, loss 2%, lasts 30ms | 1 | 1.27Mbps | 8.3 / 8.3 | 1.99 / 2.00 | 2.20 / 2.14 | 7 / 6 | 66 / 61 | 81 / 73 | 6.4 / 5.5 |
| 5Mbps, 30ms, shaper, 200ms, burst 40ms | 1 | 1.27Mbps | 3.7 / 3.7 | 0.00 / 0.00 | 0.00 / 0.00 | 0 / 0 | 101 / 98 | 139 / 135 | 8.2 / 6.2 |
| 5Mbps, 20ms, policer, 200ms | 1 | 1.27Mbps | 3.9 / 4.0 | 10.83 / 11.35 | 11.76 / 14.71 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 3Mbps, 40ms, policer, 1s | 2 | 325kbps | 2.7 / 2.7 | 13.05 / 12.47 | 3.64 / 3.88 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 20Mbps, 15ms, 200ms, jitter 3ms, batch 8ms | 1 | 1.27Mbps | 18.3 / 18.3 | 0.00 / 0.00 | 0.00 / 0.00 | 20 / 22 | 52 / 50 | 62 / 60 | 2.2 / 3.3 |
| 8Mbps, 20ms, 100ms, a fall to 2Mbps, an outage | 1 | 325kbps | 5.4 / 5.4 | 0.14 / 0.13 | 1.15 / 1.28 | 15 / 12 | 64 / 56 | 147 / 141 | 25.7 / 25.7 |
| 2500kbps, 75ms, 500ms | 2 | 1.27Mbps | 1.2 / 1.2 | 0.98 / 0.04 | 0.91 / 0.03 | 105 / 72 | 457 / 413 | 494 / 479 | 12.9 / 16.4 |
| 25Mbps, 50ms, shaper, 50ms, burst 10ms | 3 | 3.685Mbps | 21.1 / 21.1 | 10.55 / 9.58 | 7.48 / 7.90 | 20 / 21 | 48 / 48 | 49 / 49 | 1.9 / 2.5 |
| 15Mbps, 45ms, 10ms back, 150ms, loss 0.1% | 2 | 325kbps | 14.3 / 14.3 | 0.11 / 0.11 | 0.11 / 0.13 | 15 / 18 | 82 / 78 | 95 / 86 | 6.7 / 4.4 |

### Reno, kernel / model

| capacity, one way, queue | flows | video | Mbps | loss, % | video's loss, % | queue p5, ms | p50 | p95 | period, s |
|---|---|---|---|---|---|---|---|---|---|
| 6Mbps, 20ms, 200ms | 1 | none | 6.0 / 6.0 | 0.03 / 0.02 | 0.00 / 0.00 | 85 / 88 | 149 / 150 | 195 / 198 | 11.2 / 11.2 |
| 6Mbps, 20ms, 200ms | 1 | 1.27Mbps | 4.7 / 4.7 | 0.06 / 0.08 | 0.18 / 0.16 | 87 / 88 | 147 / 149 | 193 / 194 | 9.5 / 9.0 |
| 6Mbps, 20ms, 200ms | 1 | 3.685Mbps | 2.3 / 2.3 | 0.21 / 0.17 | 0.50 / 0.60 | 104 / 106 | 152 / 153 | 194 / 196 | 5.3 / 5.1 |
| 6Mbps, 20ms, 200ms | 4 | 1.27Mbps | 4.7 / 4.8 | 0.57 / 0.40 | 0.60 / 1.03 | 108 / 118 | 166 / 167 | 196 / 198 | 3.3 / 3.3 |
| 1500kbps, 30ms, 300ms | 1 | 325kbps | 1.2 / 1.2 | 0.25 / 0.18 | 0.15 / 0.00 | 129 / 135 | 219 / 222 | 288 / 293 | 5.8 / 5.6 |
| 10Mbps, 10ms, 100ms | 2 | 1.27Mbps | 8.7 / 8.7 | 0.19 / 0.17 | 0.11 / 0.08 | 43 / 45 | 77 / 76 | 96 / 97 | 2.9 / 2.5 |
| 10Mbps, 40ms, 20ms | 1 | 1.27Mbps | 7.2 / 7.6 | 0.11 / 0.05 | 0.00 / 0.00 | 0 / 0 | 3 / 4 | 16 / 18 | 3.6 / 3.3 |
| 10Mbps, 100ms, 100ms | 1 | 1.27Mbps | 8.3 / 8.4 | 0.01 / 0.00 | 0.00 / 0.00 | 1 / 1 | 30 / 34 | 92 / 94 | 30.0 / 30.0 |
| 10Mbps, 100ms, 300ms | 3 | 1.27Mbps | 8.7 / 8.7 | 0.03 / 0.02 | 0.00 / 0.00 | 92 / 70 | 221 / 198 | 294 / 293 | 20.0 / 25.7 |
| 40Mbps, 15ms, 60ms | 1 | 3.685Mbps | 36.3 / 36.3 | 0.00 / 0.01 | 0.00 / 0.02 | 16 / 18 | 39 / 40 | 56 / 58 | 9.5 / 9.5 |
| 40Mbps, 15ms, 60ms | 8 | 3.685Mbps | 36.3 / 36.4 | 0.30 / 0.26 | 0.13 / 0.93 | 32 / 37 | 48 / 51 | 59 / 59 | 1.4 / 1.3 |
| 10Mbps, 25ms, 100ms, loss 1% | 1 | 1.27Mbps | 2.6 / 2.7 | 0.97 / 1.03 | 1.04 / 0.98 | 0 / 0 | 0 / 0 | 4 / 3 | 1.8 / 1.7 |
| 10Mbps, 25ms, 100ms, loss 2%, lasts 30ms | 1 | 1.27Mbps | 6.7 / 7.0 | 1.82 / 1.78 | 2.09 / 2.19 | 0 / 0 | 6 / 6 | 67 / 66 | 11.2 / 15.0 |
| 5Mbps, 30ms, shaper, 200ms, burst 40ms | 1 | 1.27Mbps | 3.7 / 3.7 | 0.06 / 0.04 | 0.02 / 0.01 | 77 / 78 | 141 / 141 | 192 / 192 | 8.6 / 8.2 |
| 5Mbps, 20ms, policer, 200ms | 1 | 1.27Mbps | 3.7 / 3.7 | 3.49 / 3.56 | 0.85 / 0.73 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 3Mbps, 40ms, policer, 1s | 2 | 325kbps | 2.7 / 2.7 | 4.95 / 5.16 | 0.32 / 0.00 | 0 / 0 | 0 / 0 | 0 / 0 |  |
| 20Mbps, 15ms, 200ms, jitter 3ms, batch 8ms | 1 | 1.27Mbps | 18.7 / 18.7 | 0.00 / 0.00 | 0.00 / 0.00 | 90 / 96 | 146 / 156 | 192 / 200 | 30.0 / 30.0 |
| 8Mbps, 20ms, 100ms, a fall to 2Mbps, an outage | 1 | 325kbps | 5.6 / 5.5 | 0.16 / 0.16 | 1.19 / 1.19 | 32 / 32 | 84 / 85 | 374 / 376 |  |
| 2500kbps, 75ms, 500ms | 2 | 1.27Mbps | 1.2 / 1.2 | 0.31 / 0.27 | 0.37 / 0.46 | 245 / 251 | 406 / 417 | 489 / 492 | 15.0 / 15.0 |
| 25Mbps, 50ms, shaper, 50ms, burst 10ms | 3 | 3.685Mbps | 21.0 / 21.2 | 0.05 / 0.05 | 0.08 / 0.21 | 0 / 0 | 25 / 28 | 46 / 46 | 5.8 / 5.3 |
| 15Mbps, 45ms, 10ms back, 150ms, loss 0.1% | 2 | 325kbps | 13.6 / 13.7 | 0.10 / 0.10 | 0.07 / 0.14 | 0 / 0 | 13 / 11 | 51 / 54 | 12.0 / 15.0 |

## What the checker makes of them

- CUBIC fills a queue, like Reno, and a shaper's queue is a queue. BBR does not: to count the whole buffer would call time infeasible in which video could
  flow. It counts as what its window allows on an otherwise empty path, a round trip and eight packets a flow. On 6 Mbps that is 56 ms, where
  the kernel's median was 54 ms alone and 80 beside the middle layer. All three unsettle a FIFO, and take one share each.
- What fits a shaper's bucket crosses it in no time, unless others use the same tokens.
- Only the video's own direction counts as propagation. Jitter that reorders is jitter, and bursts in time are loss at their mean rate: both leave a link steady.

## What they do to us

`lab/surveys/tcp.yaml`, seed 1, with every flow's flavour changed: 120 Go viewers, ideal encoders, and the relay of 89b2a63. Nothing was tuned.

| | good picture | worst 1% | frozen | changes a minute |
|---|---|---|---|---|
| Reno | 99.0% | 82.6% | 0.17% | 0.44 |
| CUBIC | 98.7% | 76.0% | 0.10% | 0.46 |
| BBR | 87.8% | 26.5% | 0.79% | 1.11 |

We had expected CUBIC to be the hard one. It is BBR. Our guess, not yet tested, is that it draws no sawtooth by which a relay could know it for a download.
