# A reader tries the manual

**The problem.** Whoever wrote the manual knew the code, so nobody knew whether the manual was enough by itself.
The reader here was a model who had seen no code, tests or journal. It had the README, the manual, `--help` and the files in `deploy/`. It read the code only after it had written its explanation and its commands.

## What it did

Each of these ran once, on two cores of a busy machine, and worked at the first try. An upgrade was to the same binary.

| Step | Result |
|---|---|
| Three relays from YAML files, in three zones, with a private certificate authority and no NATS | All were ready |
| A gateway that recorded to a directory, with `--cores 0.5`, and a second that only transcoded | Both cameras' transcoding moved to the second |
| A pilot by RTMPS, and one by encrypted SRT | Both reached the top layer in `watch`. Chromium showed the first, marked STREAMING |
| `kill -9` of the camera's relay | One second had 20 frames in place of 30 |
| SIGTERM to a relay, and `--take-over` of the gateway | No second had under 29 frames |
| Revoking the SRT pilot's key | It was saved on all three relays, and the pilot was cut off within 2 s |
| A clip of 30 s, through the relays | An MP4 file, and a list with no hole |
| Sizing 40 pilots, all watched and recorded, and 120 viewers, by the guide's prices and hours | 57 gateway cores, 12 relay cores, 3.7 TB sent and 6.3 TB stored: about $2,510 a month. Helm rendered the chart |

It read the tutorials, the design pages and about half of the guides, and only parts of the reference and the figures.

## Its explanation of layers

> A camera sends three layers, which with headers take 0.33, 1.27 and 3.69 Mbps. The relay chooses, and the viewer only reports when each packet arrived. A viewer starts on the base layer. The relay learns what the link can carry by sending short bursts of padding, or on a cellular link by timing the frames. It takes 85% of the rate that it has proved, and moves the viewer, at a keyframe, to the highest layer that fits in that and whose keyframes would arrive in time. If a queue grows or many packets are lost, it lowers the estimate. It drops the viewer at once if frames would be late, and otherwise after 15 s. After a drop it waits 3 s before it tries again, and longer after repeated failures. Ceilings can hold a viewer lower: a small tile, a busy relay, a shared link or a long path.

| Link, with a round trip of 40 ms | Its prediction | Through `steadycast link` |
|---|---|---|
| 1.4 Mbps | The base layer, since 85% is 1.19 Mbps | The base layer throughout |
| 5 Mbps | The top layer, since 85% is 4.25 Mbps | The top layer from the second line of `watch` |
| 5 Mbps, and 1 Mbps for 10 s | A short freeze, the base layer, and the top again 3 to 5 s after the recovery | The base layer within a second, in which 14 frames came. The top again about 3 s after the recovery |

The explanation agrees with `internal/bwe/selector`. It lacked three rules that the design page lacked too, and that the page now has: waits are shortened at random, a failure beside a download counts twice, and the grace of 15 s is 0.7 s behind a policer or after a break.

## What misled it

These are mended in the manual:

- It gave the gateway `--config`, which only the relay has. `gateway --help` does not list the gateway's flags.
- The cluster's example starts NATS, and only a later section says that `--peers` is enough.
- The recording guide seemed to need a bucket for the relays to serve anything.
- The layers have three sets of names: base, middle and top; Low, Medium and High; and 0, 1 and 2.
- The sizing guide asks for 4 cores a relay, and the chart gives 2. Nothing led from the sums to the chart's values.
- The sizing guide plans 50 cameras a relay, and its example has 300 pilots on three.
- The guides plan 250 viewers a core and the README measures 700, with no reason for the gap.
- "Site" and "standby" each have two meanings. The glossary lacked helper, take, probe, keyframe, pilot and bystander.

These are left:

- In a viewing's first second, `watch` printed layer 0 beside "the camera's best picture". On the link of 5 Mbps it printed "the link has no room for more", a second before the top layer.
- A clip's receipt said that it ran to 34.030 s, and that its last frame was filmed no later than 34.002 s. That reads as a contradiction, though the end probably counts the frame's duration.
- `performance.md` and `promise-list.md` name commits by hash, and use words that a newcomer cannot look up, such as "veth" and "the stricter reading".
