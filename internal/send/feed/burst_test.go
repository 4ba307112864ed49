package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestACameraThatHasReallyBeenFastDrawsADeeperBurstAndNoMore(t *testing.T) {
	const packet = 1000
	for _, tc := range []struct {
		rate  units.Bitrate
		ago   time.Duration
		burst units.Bytes
	}{
		{4 * units.Mbps, 0, 4_000_000},
		{24 * units.Mbps, time.Minute, 12_000_000},
		{80 * units.Mbps, 0, 16_000_000},
		{80 * units.Mbps, time.Hour, 4_000_000},
	} {
		ln, now := &link{Config: Config{Camera: new(media.Camera)}}, units.Instant(time.Hour)
		for range 3 { // seconds
			now = now.Add(time.Second)
			for range tc.rate.In(time.Second) / packet {
				ln.Camera.Tracks[1].Append(now, media.Packet{Payload: make([]byte, packet)})
			}
		}
		now = now.Add(tc.ago)
		ln.Camera.Tracks[1].Adopt(now, media.Rung{Live: true, Rate: units.Gbps})
		var sent units.Bytes
		for ; ln.mayPad(now); sent += packet {
			ln.padding.sent(now, packet)
		}
		if sent < tc.burst || sent > tc.burst+packet {
			t.Errorf("%v after sending %v, it drew %d bytes, want %d", tc.ago, tc.rate, sent, tc.burst)
		}
	}
}

func TestAProbeHasOutgrownTheCeilingOnlyIfItHadTheWholeBurst(t *testing.T) {
	ln, now := &link{Config: Config{Camera: new(media.Camera)}}, units.Instant(time.Hour)
	exhaust := func() {
		for ln.mayPad(now) {
			ln.padding.sent(now, 1000)
		}
	}
	if exhaust(); ln.padding.outgrown != 0 {
		t.Error("one cut was enough, though the camera may yet earn a deeper burst")
	}
	if now = now.Add(3 * time.Second); !ln.padding.scarce(now) {
		t.Error("the next probe may start with part of the burst")
	}
	if now = now.Add(time.Second); ln.padding.scarce(now) {
		t.Error("the next probe may not start with all of it")
	}
	if exhaust(); ln.padding.outgrown != now {
		t.Error("a second cut was not enough")
	}
}
