# A gateway drains, and hands its ports to a new process

**The problem.** SIGTERM hung up on every pilot in 0.3 s. An upgrade therefore cost each viewer 1.1 to 2.2 s of picture, and each recording whatever its pilot sent
before it had called again. An encoder that never calls again lost the rest of its flight.

**The design.** A pilot's connection is never moved. The old process keeps it, with its dates, decoder, publisher and recorder, so relays and viewers see nothing.
The processes meet on abstract Unix sockets, pass each other the listening sockets, and exchange a status four times a second. Every process holds every port, and only the newest that lives reads them.
That one rule covers an upgrade, a new process that fails to start, one that dies later, and three or more at once.

## SRT's one port

TCP is easy: a connection has its own socket. All SRT calls share one UDP socket, and gosrt can neither take a socket nor say which it has.

| Option | Why, or why not |
|---|---|
| `SO_REUSEPORT` alone | The kernel hashes over the group, so about half the old calls go to the new process |
| A classic BPF program that steers by SRT's socket ID | It returns an index in the group, and indexes move when a socket closes. A killed process misroutes the others until one of them notices. eBPF needs privileges |
| The newest process reads all, and forwards to the others | Its pause or death stops every old pilot |
| A proxy of ours before a gosrt on loopback | Two more system calls for every packet, always, and a table of strangers' addresses |
| **A connected socket for each call** | The kernel prefers it to the shared socket, so routing needs no living process |

Only the last was built; the others were set aside by argument. It needs two of gosrt's unexported fields, reached by reflection: its queue of packets, and the secret of its cookies.
Without the shared secret, a caller whose first packet is answered by the old process is rejected by the new as a rogue. A build whose library lacks those fields fails at its start, and so in every gateway test.
gosrt's own socket is connected to itself, so that it can send from the port and receives nothing.

The shared socket is bound before it gets `SO_REUSEPORT`, so an unrelated gateway still finds the port taken. A program of the same user that sets that option can now bind beside it, which it could not before.

## The recording

Each camera's folder has a lock, and the old process held those of all the cameras that had ever flown.

- **Wait for the lock, with the video in memory.** This was the first plan. A replaced call is read for up to ten minutes, and a paused process never lets go, so a kill could have lost minutes in place of a second.
- **Write without it.** No two runs give a file one name, so only uploads, deletions and repairs need the lock. The process that lacks it is a guest, and takes it when it is free. This was built.

The holder repairs no unfinished file while a sibling may be writing one. The first version of this missed that the holder must also take stock once that sibling has finished:
the unit's test found a guest's last piece on the disk, and not in the store, after the gateway had stopped.

## A pilot who calls again

The new process would have known nothing of a late pilot, and shown pictures of 1 s as 10 ms old: [the old fault](../../bugs/gateway/a-gateway-forgot-lateness.md).
Sending the whole dater would have made its private state a format between releases. So a status has only the last picture's timestamp and backlog, the round trip, and what the encoder holds back.

The same test, on a busy machine, lasted long enough to find an older fault. A recorded pilot who had called again, and stayed late, was hung up on after 30 s, since a gateway's caller passed for a source that we dial.
Its queue was lost. `TestARecordedPilotWhoIsLateAfterCallingAgainIsNotHungUpOn` failed before the fix.

## systemd

| Option | |
|---|---|
| The old process starts the new on a signal | `gateway.env` would not be read again, and the secrets have been taken out of the environment |
| A supervisor as the main process | It could never be upgraded itself |
| Two instances of a template unit | The operator must know which is running, and the unit's name would change |
| **`ExecReload` starts the new process, which sends `MAINPID`** | Built. A failed start fails the reload |

The rendered commands passed as processes, and the unit was still wrong twice. Both showed only under systemd 252, in a virtual machine.

1. The new process sent `MAINPID` while `ExecReload` was still its parent. systemd does not wait for a main process that is not its child, so `systemctl stop` sent SIGKILL at once. It now waits to be orphaned, and the test checks that.
2. With `ExitType=cgroup` the old process outlived a killed new one, as planned. But systemd kept `Result=signal`, and stopped the whole unit at the end of the next reload. `ExecStart=-` cures that. It also hides a failed exit from `systemctl status`; the log has it.

## The two times

One `--drain-for` of an hour would have broken every existing unit, since systemd kills after 90 s and the recording then loses its last second. One of a minute would have cut most flights at each upgrade.
So SIGTERM alone gives a minute, and a successor two hours.

## The list of gateways

A report rides on the request for revocations, which a gateway already sends to two relays twice a second. That costs no request, and earlier relays ignore it.
It is proved only by a token that may publish. Before gateways send each other pictures by this list, they must prove themselves to each other, as by their shared secret.

## The result

Real programs on six cores of a busy machine: one relay, `forest.mp4` pushed by two ffmpegs that call again after 50 ms, recorded, and a Go viewer on each. The figures are the longest wait between frames in 10 s, in seconds.

| | RTMP | SRT | The recording lacks: RTMP; SRT |
|---|---|---|---|
| `5e48cfb0`, restarted | 1.57, 1.41, 1.13 | 1.85, 1.60, 1.33 | 0.37, 0.34, 0.14; 0.65, 0.61, 0.35 |
| From `5e48cfb0`, by a restart | 1.22, 1.22, 1.12 | 2.26, 1.53, 1.41 | 0.17, 0.17, 0.16; 0.46, 0.45, 0.44 |
| `--take-over` | 0.12, 0.12, 0.13 | **0.57**, 0.12, 0.11 | nothing |
| SIGTERM, then a start | 0.13 | 0.14 | nothing |
| No upgrade | 0.11, 0.13, 0.11, 0.18, 0.15, 0.13 | **0.55**, 0.12, 0.12, 0.18, 0.17, 0.10 | nothing |
| No upgrade, `038b6b1f` | 0.13, 0.12, 0.11, 0.17, 0.13 | 0.11, 0.12, 0.09, 0.18, **0.38** | nothing |

The three long waits were all by SRT, whose latency leaves 120 ms less for a busy machine. Two came with no upgrade, one of them before this change. Their recordings were whole. They were not traced.

| Thirty unwatched SRT pilots | `5e48cfb0` | Now |
|---|---|---|
| Cores for each | 0.030, 0.025, 0.023 | 0.023, 0.022, 0.024 |
| The gateway's memory | 146 MB | 150 MB |

Each SRT pilot now also takes a file descriptor, and has a receive buffer of its own.

## Left

- A pilot who is still flying when the time is up is hung up on. Moving a live connection would need its TLS, RTMP or SRT state.
- Each process has its own tenth of the cores for checking recorded pictures, and its own 1 GiB for a stalled disk.
- An SRT encoder with a fixed local port that calls again within 5 s reaches the process that had its last call.
- Counters start again at an upgrade, and an older process's are not shown.
