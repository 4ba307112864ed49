package feed_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/beat"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// fleet is every viewer of the target fleet on one core, each watching 3.5 Mbps
// over a link with a little jitter.
type fleet struct {
	now     units.Instant
	random  *rand.Rand
	cameras []media.Camera
	feeds   []*feed.Feed
	far     []wire.Recorder
	order   []int    // in which the viewers report
	reports [][]byte // in that order, side by side as they are in a read
	frames  int
	counts  feed.Counts
}

var fleetTerms = session.Terms{
	Formats: [media.Codecs]session.Format{{Media: 96, RTX: 97}}, Streams: []session.Stream{{SSRC: 1, RTX: 2}},
	Extensions: session.Extensions{TransportSeq: 3},
}

func newFleet(viewers int) *fleet {
	f := &fleet{
		now: units.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 1)),
		cameras: make([]media.Camera, viewers/6), far: make([]wire.Recorder, viewers), reports: make([][]byte, viewers),
	}
	f.order = f.random.Perm(viewers)
	counts, beat := &f.counts, new(beat.Clock)
	for i := range viewers {
		f.feeds = append(f.feeds, feed.New(f.now, feed.Config{
			Session: session.ID(i + 1), Terms: fleetTerms, Out: f, Camera: &f.cameras[i/6], Rand: f.random, Beat: beat, Counts: counts,
		}))
	}
	return f
}

func (f *fleet) Send(id session.ID, head, _ []byte) {
	var p wire.Packet
	if p.Parse(head, fleetTerms.Extensions) == nil {
		f.far[id-1].Record(p.TransportSeq, f.now.Add(time.Duration(f.random.IntN(500))*time.Microsecond))
	}
}

// play sends 50 ms of video, and makes each viewer's report of it.
func (f *fleet) play() {
	payload := make([]byte, wire.MaxPayload)
	for range 10 {
		f.now = f.now.Add(5 * time.Millisecond)
		if due := time.Duration(f.frames) * time.Second / 30; f.now.Sub(units.Instant(time.Hour)) >= due {
			for c := range f.cameras {
				for i := range 12 {
					f.cameras[c].Tracks[media.Base].Append(f.now, media.Packet{
						Timestamp: media.Timestamp(0).Add(due), Captured: f.now, First: i == 0, Last: i == 11, Keyframe: f.frames%15 == 3, Payload: payload,
					})
				}
			}
			f.frames++
		}
		for _, feed := range f.feeds {
			feed.Advance(f.now)
		}
	}
	f.now = f.now.Add(time.Millisecond)
	read := make([]byte, 0, 64*len(f.order))
	for n, i := range f.order {
		start := len(read)
		if f.far[i].Pending() {
			read = f.far[i].Append(read, 1)
		}
		f.reports[n] = read[start:]
	}
}

// BenchmarkReports takes reports from their bytes through the estimator to the
// choice of layer, in an order that gives the cache no help.
func BenchmarkReports(b *testing.B) {
	const viewers = 18000
	f := newFleet(viewers)
	take := func(n int) {
		feed := f.feeds[f.order[n]]
		feed.Receive(f.now, f.now, f.reports[n])
		feed.Advance(f.now)
	}
	for range 20 {
		f.play()
		for n := range viewers {
			take(n)
		}
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		if n%viewers == 0 {
			b.StopTimer()
			f.play()
			if status := f.feeds[0].Status(); status.Layer != media.Base || len(f.reports[0]) < 30 {
				b.Fatalf("video is not flowing: %+v", status)
			}
			b.StartTimer()
		}
		take(n % viewers)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reports/s")
}

// BenchmarkReportsOnHugePages is the same, in memory such as a relay asks for when it starts.
// That outlasts it, so it comes last.
func BenchmarkReportsOnHugePages(b *testing.B) {
	prefetch.HugePages(1 << 30)
	BenchmarkReports(b)
}
