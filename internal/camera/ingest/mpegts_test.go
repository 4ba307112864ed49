package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
)

func demuxed(pieces ...[]byte) (units []Unit) {
	d := demuxer{assembler: assembler{emit: func(u Unit) { units = append(units, u) }}}
	for _, piece := range pieces {
		d.write(piece)
	}
	return units
}

// judge fails unless each unit is one of the source's, whole, and says so if any is missing before it.
func judge(t *testing.T, rule string, got, sent []Unit) {
	t.Helper()
	last := -1
	for n, u := range got {
		i := slices.IndexFunc(sent, func(s Unit) bool { return s.PTS == u.PTS })
		if i < 0 || !bytes.HasSuffix(u.Data, sent[i].Data) || n > 0 && i != last+1 && !u.Lost {
			t.Fatalf("%s: unit %d is wrong, of %s", rule, n, outline(got))
		}
		last = i
	}
}

func TestAMissingDatagramSkipsACount(t *testing.T) {
	stream := encoded(x264 + " -f mpegts")
	sent := demuxed(stream)
	for _, size := range []int{188, 1316, 1472} {
		datagrams := slices.Collect(slices.Chunk(stream, size))
		if got := demuxed(datagrams...); len(got) < pictures-1 || !reflect.DeepEqual(got, sent) || strings.Contains(outline(got), "!") {
			t.Fatalf("in datagrams of %d bytes, with none lost: %s", size, outline(got))
		}
		for lost := len(datagrams) / 4; lost < len(datagrams); lost += 1 + len(datagrams)/100 {
			got := demuxed(slices.Delete(slices.Clone(datagrams), lost, lost+1)...)
			if judge(t, fmt.Sprintf("in datagrams of %d bytes, without number %d", size, lost), got, sent); len(got) < len(sent)-6 {
				t.Fatalf("one datagram of %d bytes has left only %s", size, outline(got))
			}
		}
	}
}

func TestNeitherRTPNorAnotherContainerPassesForALoss(t *testing.T) {
	stream := encoded(x264 + " -f mpegts")
	for lost, want := range map[int]int{-1: 0, 20: 1} {
		s := bench(t)
		v := s.newRTPVideo(&format.MPEGTS{}, reorderedOverTCP)
		for n, payload := range slices.Collect(slices.Chunk(stream, 7*tsPacket)) {
			if n != lost {
				v.take(&rtp.Packet{Header: rtp.Header{PayloadType: 33, SequenceNumber: uint16(n)}, Payload: payload}, true)
			}
		}
		got := waiting(s)
		if judge(t, "in RTP", got, demuxed(stream)); strings.Count(outline(got), "!") != want {
			t.Errorf("in RTP, without number %d: %s", lost, outline(got))
		}
	}
	random, datagram := rand.NewChaCha8([32]byte{}), make([]byte, 1328)
	for n := range 1000 {
		if err := bench(t).readPlain(func() (piece, error) { random.Read(datagram); return piece{data: datagram}, nil }, true); !errors.As(err, new(OtherFormat)) {
			t.Fatalf("what is no MPEG-TS is taken for it at %d: %v", n, err)
		}
	}
}

func TestMPEGTSInsideRTSPIsTiedToTheClockOfItsReports(t *testing.T) {
	const offset, outside = 40_000 * 90_000, 5000
	s := bench(t)
	v := s.newRTPVideo(&format.MPEGTS{}, reorderedOverTCP)
	v.reporting = true
	for n, payload := range slices.Collect(slices.Chunk(encoded(x264+" -muxdelay 0 -output_ts_offset 40000 -f mpegts"), tsPacket)) {
		v.take(&rtp.Packet{Header: rtp.Header{PayloadType: 33, SequenceNumber: uint16(n), Timestamp: outside}, Payload: payload}, true)
	}
	if h := s.Link.Heard(); h.Origin+offset != outside || !h.Reporting {
		t.Errorf("heard %+v", h)
	}
}

func TestAPictureInMPEGTSDoesNotWaitForTheNext(t *testing.T) {
	if got := demuxed(encoded(x264 + " -frames:v 1 -f mpegts")); len(got) != 1 || got[0].Unmarked {
		t.Errorf("of one picture, %d came", len(got))
	}
}

func TestASenderMayBeReplacedByOneWithOtherPIDsAndAnotherCodec(t *testing.T) {
	got := demuxed(encoded(x264+" -f mpegts"), encoded("-c:v mpeg2video -mpegts_pmt_start_pid 99 -mpegts_start_pid 500 -f mpegts"))
	if len(got) < 2*pictures-2 || got[0].Codec != H264 || got[len(got)-1].Codec != MPEG2 {
		t.Errorf("got %s", outline(got))
	}
}

func TestTimestampsOfMPEGTSDoNotWrap(t *testing.T) {
	got := demuxed(encoded(x264 + " -muxdelay 0 -output_ts_offset 95443 -f mpegts"))
	for n, u := range got {
		if u.PTS != 95443*time.Second+time.Duration(n)*interval || u.Lost {
			t.Fatalf("got %s", outline(got))
		}
	}
}

func TestAnEndMarkIsBelievedUntilAPictureGoesOnAfterOne(t *testing.T) {
	const first, second = "\x00\x00\x01\x41\xc0", "\x00\x00\x01\x41\x40"
	var got []Unit
	a := assembler{emit: func(u Unit) { got = append(got, u) }}
	a.setCodec(H264, annexB([]byte("\x67s"), []byte("\x68p")))
	for n := range time.Duration(5) {
		for _, slice := range []string{first, second} {
			a.begin(Unit{PTS: n * time.Millisecond})
			a.add([]byte(slice))
			a.mark()
		}
	}
	if last := got[len(got)-1]; outline(got) != "0 !1 2 3" || string(last.Data) != first+second || !last.Unmarked {
		t.Errorf("got %s, and last %+v", outline(got), last)
	}
}
