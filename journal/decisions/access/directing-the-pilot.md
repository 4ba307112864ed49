# Directing the pilot: the phone remembers, and relays only pass things on

## The problem

Nothing went back to the pilot. Most pilots stream by RTMP from a controller, so the way back cannot be the video's own session.
A pointer must be on the pilot's phone within a second, on the very frame that was pointed at, and must outlast a relay's death.

## Which way a direction goes

| Option | Against |
|---|---|
| On the viewer's data channel, and through the relay's loops | It changes the viewer's module and the packets of every run, and a picture would queue with the video's reports. The phone has no session to end at |
| Through the store, which the phone polls | It needs `--store`, a listing for each phone several times a second, and keeps what nobody asked to keep |
| Both pages go to relays chosen by a hash of the camera's name | It needs no word between relays, but fails behind one address, and when two pages know different lists |
| **Any relay asks every other who has the phone** | It is a question to every relay, so it has a rate, and the expert's page asks who is there only while its card is open |

Only the last was built. If a fleet meets its limit of 500 questions a second, a relay could remember where it last found a camera's phone.

The phone says what it holds and has shown, in every report, to both of its relays. So a relay keeps nothing, a direction can be sent again by any way, and an answer that was lost is found by the next look.

## Which frame

The page could have sent the frame's name, and the phone fetched its [sharp still](../telemetry/sharp-stills.md). That crosses the drone's uplink, takes seconds on a thin link, and a stock encoder has only keyframes.
So the expert's page sends the pixels that it showed. The frame stands still while the ring is placed, since a click on a moving picture would be some frames late.
It is sent as JPEG, which every browser can write, at 800 pixels and about 30 kB.

## Who may

A token that could watch is often on a wall, or with a guest, and one that can publish is often a gateway's, for every camera. If those had implied the new rights, the first could steer a drone, and the second could read frames of every camera.
So both are rights of their own. A watcher who could open the pilot's page could also make "Shown" untrue.

## Times

From the click until the phone reported the painted frame, with three relays, and the two pages on different ones. Each row is ten pointers at a 720p frame, on two cores that ran everything.
Links were slowed by Chromium's own emulation, for both pages.

| Each page's link | Median | Worst |
|---|--:|--:|
| loopback | 78 ms | 195 ms |
| 5 Mbps, 50 ms | 249 ms | 288 ms |
| 1 Mbps, 60 ms | 814 ms | 870 ms |

A message was confirmed after 0.08 and 0.16 s when two of three relays had just been killed, and after 0.58 and 0.62 s when the phone's first relay was paused. On a link of 1 Mbps, a pause would take a pointer over its second.
The phone's own camera moved again at the expert's after 2.4 and 2.7 s (two kills) and 2.6 s (a pause). 1.5 s of that is the silence that it waits for, which is long so that a cellular stall does not end a session.
