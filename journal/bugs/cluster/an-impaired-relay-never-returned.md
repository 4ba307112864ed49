# An impaired relay never returned

**Found by** an independent test of `e0295162`, on real processes.

## How it showed

1. The path between two relays lost 1.5% of its packets, which impairs neither. One stalled three times, and was still out of service 92 s later.
2. A relay was out of service, a peer with free seats was killed, and the others filled up. It stayed out, and players got 503.

## The causes

1. Any impairment was prolonged whenever the paths to all peers were "lossy", which one lost Ping makes them for 2 s.
2. `mayWithdraw` read each peer's last beat, in which a dead one is ready and has seats.

## The fixes

1. Only an impairment for packet loss is prolonged by Pings, and only while over 5% of those of the last 8 s were lost. A client's path is lossy from 2% one way, which costs 4% of Pings. A path carries some 130 Pings in that time, so a background of 1% is seldom mistaken.
2. It reads the same `Region` as the rest of the health check, in which a peer that is not heard is not ready.

## The tests, and the cost

`TestAnImpairedRelayReturnsThoughThePathsBetweenRelaysLoseALittle` and `TestAnImpairedRelayReturnsWhenOnlyADeadPeerHasSeats` fail without the fixes. On real processes the first relay was back 27 s after its last stall, and the second at once.

An empty relay that loses under 5% of its Pings now tries again after its hold, as a throttled one does. If it is still bad, the next hold is twice as long.
