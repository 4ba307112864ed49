package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/transport/datachannel"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// trainLog is a link that spells each train: "a" for an acknowledgement, and "s" for SRTP.
type trainLog struct {
	link.Link
	trains []string
}

func (l *trainLog) Write(trains []link.Train, _ units.Instant) {
	for _, t := range trains {
		var spelt strings.Builder
		for _, d := range t.Datagrams {
			spelt.WriteString(map[bool]string{true: "a", false: "s"}[isDTLS(d)])
		}
		l.trains = append(l.trains, spelt.String())
	}
}

// reportChunk is an SCTP packet whose one DATA chunk holds a report.
func reportChunk(tsn byte) []byte {
	const whole = 7 // the flags of an unordered message in one piece
	return slices.Concat(make([]byte, 12), []byte{0, whole, 0, byte(16 + len(receiverReport())), 0, 0, 0, tsn}, make([]byte, 8), receiverReport())
}

func TestAnAcknowledgementLeavesWithOtherPacketsAndIsNeverLaterForIt(t *testing.T) {
	const ms = time.Millisecond
	frame := func(sizes ...int) (packets [][]byte) {
		for i, size := range sizes {
			packets = append(packets, video(uint16(i), size))
		}
		packets[len(packets)-1][1] |= marker
		return packets
	}
	for _, tc := range []struct {
		rule         string
		since        time.Duration // the last one
		sent         [][]byte
		atOnce, late string
	}{
		{"it ends a frame's train", 100 * ms, frame(700, 700), "ssa", ""},
		{"it follows a train that a shorter packet has ended", 100 * ms, frame(700, 699), "ss a", ""},
		{"it does not split a frame", 100 * ms, frame(700, 700)[:1], "s", "a"},
		{"frames make them no more frequent", 70 * ms, frame(700), "s", "a"},
		{"it goes before a shorter message", 70 * ms, [][]byte{control.Pong{}.Append(nil)}, "as", ""},
		{"and after a longer one", 70 * ms, [][]byte{control.Pong{Since: 1}.Append(nil)}, "sa", ""},
		{"alone, it waits for its timer", time.Second, nil, "", "a"},
	} {
		s := connectAsPage(t, Config{})
		s.relay.do(func(now units.Instant) {
			e, log := &s.relay.engine, new(trainLog)
			p := e.peers[s.atRelay.id]
			_ = p.channel.Receive(reportChunk(100)) // which is out of turn, and so acknowledged at once
			e.stopTimer(p.channel)
			defer func(port link.Link) { e.port, p.Route.Link, p.path.Link = port, port, port }(e.port)
			e.port, p.Route.Link, p.path.Link, p.acked = log, log, log, now.Add(-tc.since)

			_ = p.channel.Receive(reportChunk(101))
			e.await(p.channel)
			for _, d := range tc.sent {
				s.relay.Send(p.id, d, nil)
			}
			e.outbox.Flush()
			atOnce := strings.Join(log.trains, " ")
			log.trains = nil
			e.advanceChannels(now.Add(datachannel.Tick))
			if late := strings.Join(log.trains, " "); atOnce != tc.atOnce || late != tc.late {
				t.Errorf("%s: sent %q and then %q, want %q and %q", tc.rule, atOnce, late, tc.atOnce, tc.late)
			}
		})
	}
}

func TestACalmChannelsAcknowledgementWaitsForAPongUntilSomethingIsLost(t *testing.T) {
	s := connectAsPage(t, Config{})
	s.relay.do(func(now units.Instant) {
		e, log := &s.relay.engine, new(trainLog)
		p, tsn := e.peers[s.atRelay.id], byte(100)
		defer func(port link.Link) { e.port, p.Route.Link, p.path.Link = port, port, port }(e.port)
		e.port, p.Route.Link, p.path.Link = log, log, log
		for ; tsn <= 200; tsn++ {
			_ = p.channel.Receive(reportChunk(tsn))
		}
		frame := video(1, 700)
		frame[1] |= marker
		for _, tc := range []struct {
			rule   string
			lost   byte
			sent   []byte
			waited time.Duration
			want   string
		}{
			{"neither a frame nor a tick brings it", 0, frame, datachannel.Tick, "s"},
			{"a Pong does", 0, control.Pong{}.Append(nil), 0, "as"},
			{"and so does a lull", 0, nil, datachannel.Lull, "a"},
			{"a loss is acknowledged at once", 1, nil, 0, "a"},
			{"and what follows it within a tick", 0, nil, datachannel.Tick, "a"},
		} {
			p.channel.TakeAck()
			e.stopTimer(p.channel)
			log.trains, p.acked = nil, now.Add(-datachannel.Tick)
			_ = p.channel.Receive(reportChunk(tsn + tc.lost))
			tsn += tc.lost + 1
			if e.await(p.channel); tc.sent != nil {
				s.relay.Send(p.id, tc.sent, nil)
			}
			e.outbox.Flush()
			e.advanceChannels(now.Add(tc.waited))
			if got := strings.Join(log.trains, " "); got != tc.want {
				t.Errorf("%s: sent %q, want %q", tc.rule, got, tc.want)
			}
		}
	})
}
