# Crowds in a drill

## The problem

A drill gives each client its own loop, and each session a tunnel with two more sockets. Every packet is read twice and written twice, and wakes several goroutines.
So 7,200 viewers needed 48 machines, and in the whole fleet's run two machines of clients that could not keep up made 97% of the violations. The bench runs the same state machines many to a loop.

## Options

| | |
|---|---|
| Crowds behind the existing tunnels | Not built. It keeps every feature, but also the tunnel's system calls |
| The peak rig's own clients and verdict | Not built. It judges five things, and not the promises, and its parts do not add up |
| **Crowds that emulate their links on the loop, and write the drill's record** | Chosen. The checker, the report and `--part` stay as they are |
| Make crowds do all that a tunnel does | Not built. Browsers, WebSockets, rebinding, shared links and CoDel are few in the large drills, so those clients run as before, beside the crowds |

The bench's crowds would have judged less than a drill does. These things were added for that:

- HTTP goes through the client's gateway, so offers cross its links and cuts. The answer then waits for the round trips of ICE and DTLS.
- When a viewer's session ends, the drill binds its port and goes on recording. Otherwise a relay that sends on to a viewer who has left would not be seen. The few milliseconds before the port is free are not recorded.
- Each packet's lateness counts toward the verdict on whether the machine kept up.
- The checker counts bystanders, and those of them who ever froze. No report had that figure.

## Measured

The scenario is `zone-lost.yaml` at a sixtieth of its size: 120 viewers, 20 cameras and four relays with TLS and tokens, for 50 s, with a zone killed at 30 s. Relays and drill shared three cores of a busy host. The runs alternated, with `--relays`.

| | ordinary | `--crowds` |
|---|---|---|
| the drill's CPU, s | 71.9, 71.0, 66.5 | **21.9, 21.5, 25.2** |
| the same in two parts, once | 85.9 | 28.6 |
| frames checked | 156,051, 155,985, 155,990 | 155,868, 155,893, 155,850 |
| promises broken | none | none |
| worst 1%, good picture | 99.15, 99.09, 99.11% | 99.12, 99.13, 99.10% |
| bystanders frozen, of 82 | 0, 0, 0 | 0, 0, 0 |
| 38 failovers: median, ms | 520, 542, 535 | 550, 532, 538 |
| first frame: median, ms | 393, 430, 417 | 468, 466, 472 |
| 99.9% of packets left the links within, ms | 9, 21, 15 | 16, 16, 16 |

By the last row, five of the six runs were too busy for their timings to count. Twice the clients in crowds took 44.7 s.

**We hoped for a fifth of the CPU, and have a third.** In the crowds' profile, system calls are 24%, opening SRTP 8%, the clients' own machines about 30%, the emulated links about 12%, and the record's tap 3%. No one part is worth removing.
First frames are later probably because the relay asks for a keyframe at the first ICE check, which here leaves only after the answer's wait.

**Not shown: `zone-lost.yaml` itself.** A sixtieth of its clients all ran in crowds, twice, but beside its 20 relays on the same three cores. The relays took nearly all of those, the drill said that it was too busy, and the pictures collapsed. It needs separate machines.
