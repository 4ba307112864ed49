package sim

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/synthetic"
)

// heedless is a stock encoder with no congestion control and no repairs.
type heedless struct {
	host    *host
	encoder *synthetic.Camera
	session session.ID
	packets rtp.Packetizer
}

func (e *heedless) Opened(_ units.Instant, id session.ID, _ session.Terms) { e.session = id }
func (e *heedless) Closed(units.Instant, session.ID, session.Refusal)      { e.session = 0 }
func (e *heedless) Advance(units.Instant) units.Instant                    { return units.Never }

func (e *heedless) Receive(_, _ units.Instant, _ session.ID, datagram []byte) {
	reports, _ := rtcp.Unmarshal(datagram)
	for _, report := range reports {
		if _, asks := report.(*rtcp.PictureLossIndication); asks {
			e.encoder.RequestKeyframe(media.Base)
		}
	}
}

func (e *heedless) write(f synthetic.Frame) {
	for _, p := range e.packets.Packetize(f.Data, 0) {
		if p.Timestamp = uint32(f.Timestamp); e.session != 0 {
			e.host.Send(e.session, testkit.Must(p.Marshal()), nil)
		}
	}
}

// At the lower rate the queue holds 2 s.
func TestAStockEncoderThatHasFilledItsUplinksQueueIsBackInTime(t *testing.T) {
	for seed := uint64(1); seed <= 12; seed++ {
		s := newStory(t, seed, `
duration: 1m
relays: 1
links:
  mast: {capacity: 2Mbps, delay: 10ms, queue: {size: 250ms}, steps: [{at: 10s, capacity: 250kbps}, {at: 18s, capacity: 2Mbps}]}
  van: {capacity: 2Mbps, delay: 10ms}
cameras: [{name: drone, path: [mast], layers: [300kbps]}]
viewers: [{name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s}}]
`)
		packets := rtp.NewPacketizer(1100, vp8.Media, 7, &codecs.VP8Payloader{EnablePictureID: true}, rtp.NewFixedSequencer(1), 90000)
		e := &heedless{host: s.hosts[0], encoder: synthetic.New(&s.scenario.Cameras[0]), packets: packets}
		e.host.machine = e
		s.shootAsStock(0, s.relays[0], e.encoder, e.write)
		s.until(18 * time.Second)
		if dark := s.longestGap(0, 10*time.Second); dark < 4*time.Second {
			t.Fatalf("seed %d: the queue held the picture up for only %v", seed, dark)
		}
		s.until(28 * time.Second)
		if gap := s.longestGap(0, 18*time.Second); gap > 2*time.Second {
			t.Errorf("seed %d: there was no picture for %v after the link had recovered", seed, gap)
		}
	}
}
