package server_test

import (
	"context"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// pest is a viewer with a good token who asks, every millisecond, for a
// keyframe, for all its recent packets again, and for the relay's figures.
type pest struct {
	shell           session.Shell
	id              session.ID
	ssrc            uint32
	seqs            []uint16
	due             units.Instant
	rounds, fetched atomic.Int64
}

func (p *pest) Opened(_ units.Instant, id session.ID, terms session.Terms) {
	p.id, p.ssrc = id, terms.Streams[0].SSRC
}

func (p *pest) Closed(units.Instant, session.ID, session.Refusal) {}

func (p *pest) Receive(_, _ units.Instant, _ session.ID, datagram []byte) {
	var packet wire.Packet
	if wire.IsRTCP(datagram) || packet.Parse(datagram, session.Extensions{}) != nil {
		return
	}
	p.fetched.Add(int64(len(packet.Payload)))
	if packet.SSRC == p.ssrc {
		p.seqs = append(p.seqs[max(0, len(p.seqs)-200):], packet.Seq)
	}
}

func (p *pest) Advance(now units.Instant) units.Instant {
	if now >= p.due {
		if p.due = now.Add(time.Millisecond); len(p.seqs) > 0 {
			p.shell.Send(p.id, wire.AppendNACK(wire.AppendPLI(nil, p.ssrc), p.ssrc, p.seqs), nil)
			p.shell.Send(p.id, control.AppendJSON(nil, control.KindStatus, nil), nil)
			p.rounds.Add(1)
		}
	}
	return p.due
}

func TestAFloodOfFeedbackGetsLittleAndHarmsNobody(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		dialer := whip.NewDialer(nil, func(session.Request) string { return f.token(watching("drone")) })
		endpoint := testkit.Must(transport.Listen(transport.Config{Signal: dialer.Signal}))
		p := &pest{shell: endpoint}
		endpoint.Dial(r.Addrs().URL, session.Request{Role: session.Watch, Camera: "drone", Insist: true})
		began := time.Now()
		keyframes := func() float64 {
			metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
			return testkit.Must(strconv.ParseFloat(regexp.MustCompile(`(?m)^steadycast_keyframe_requests_total (.*)`).FindStringSubmatch(metrics)[1], 64))
		}
		before := keyframes()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go endpoint.Run(ctx, p)
		eventually(t, "the flood", func() bool { return p.rounds.Load() >= 5000 })

		// The figures are up to a second old. The bystander may climb meanwhile.
		asked, lasted := keyframes()-before, time.Since(began)
		if most := 2*(lasted.Seconds()+1) + 2; asked > most {
			t.Errorf("the camera was asked for %v keyframes in %v", asked, lasted)
		}
		if got, most := units.Bytes(p.fetched.Load()).Over(lasted), 4*footage.Formats[0].Rate; got > most {
			t.Errorf("the pest drew %v, and at most %v was expected", got, most)
		}
		t.Logf("%v keyframes, %v in %v", asked, units.Bytes(p.fetched.Load()).Over(lasted), lasted)
	})
}
