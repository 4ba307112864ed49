package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

var header = Header{PayloadType: 96, Marker: true, Seq: 65535, Timestamp: 0xfedcba98, SSRC: 7, TransportSeq: 0x1234}

func readByPion(t *testing.T, datagram []byte) (p rtp.Packet) {
	t.Helper()
	if err := p.Unmarshal(datagram); err != nil {
		t.Fatal(err)
	}
	got := Header{PayloadType: p.PayloadType, Marker: p.Marker, Seq: p.SequenceNumber, SSRC: p.SSRC}
	if got.Timestamp, got.TransportSeq = header.Timestamp, header.TransportSeq; got != header || p.Timestamp != 0xfedcba98 {
		t.Fatalf("Pion reads %v", p.Header)
	}
	return p
}

func TestPionReadsOurHeaders(t *testing.T) {
	for _, ext := range []session.Extensions{{}, {TransportSeq: 3}, {TransportSeq: 14}, {TransportSeq: 15}} {
		datagram := append(header.Append([]byte("x"), ext), "video"...)[1:]
		p := readByPion(t, datagram)
		if string(p.Payload) != "video" ||
			ext.TransportSeq != 0 && !bytes.Equal(p.GetExtension(ext.TransportSeq), []byte{0x12, 0x34}) {
			t.Errorf("with %+v, Pion reads %v, %v", ext, p.Extensions, p.Payload)
		}
	}
}

func TestARankTakesNoRoomAndMisleadsNoOtherReader(t *testing.T) {
	ranked := header
	ranked.Rank = 3
	for id, want := range map[uint8]uint8{0: 0, 3: 3, 15: 0} {
		ext := session.Extensions{TransportSeq: id}
		datagram := append(ranked.Append(nil, ext), "video"...)
		if p := readByPion(t, datagram); string(p.Payload) != "video" || len(datagram) != len(header.Append(nil, ext))+len("video") {
			t.Errorf("with %+v, Pion reads %q in %d bytes", ext, p.Payload, len(datagram))
		}
		var p Packet
		if err := p.Parse(datagram, ext); err != nil || p.Rank != want || id != 0 && p.TransportSeq != header.TransportSeq {
			t.Errorf("with %+v, we read %+v, %v", ext, p.Header, err)
		}
	}
}

func TestPaddingHasTheSizeAskedForAndNoPayload(t *testing.T) {
	ext := session.Extensions{TransportSeq: 3}
	for size := range 1300 {
		datagram := header.AppendPadding(nil, ext, size)
		var ours Packet
		err := ours.Parse(datagram, ext)
		if theirs := readByPion(t, datagram); len(datagram) != max(size, 21) || len(theirs.Payload) > 0 ||
			err != nil || len(ours.Payload) > 0 || ours.Header != header {
			t.Fatalf("asked for %d bytes: %d, read as %+v (%v)", size, len(datagram), ours, err)
		}
	}
}

func TestWeReadPionsRepairsWithEverythingOnThem(t *testing.T) {
	ext := session.Extensions{TransportSeq: 3, MID: 4, RID: 10, RepairedRID: 11}
	for _, profile := range []uint16{oneByteProfile, twoByteProfile} {
		theirs := rtp.Packet{Payload: []byte("\x01\x02video"), Header: rtp.Header{
			Version: 2, SequenceNumber: 9, CSRC: []uint32{1, 2}, Padding: true, PaddingSize: 7, Extension: true, ExtensionProfile: profile,
		}}
		for id, value := range []string{2: "other", 3: "\x12\x34", 4: "0", 10: "hi", 11: "low"} {
			if value != "" {
				_ = theirs.SetExtension(uint8(id), []byte(value))
			}
		}
		datagram, _ := theirs.Marshal()
		var p Packet
		if err := p.Parse(datagram, ext); err != nil || !p.Unrepair() || p.Seq != 0x0102 || p.TransportSeq != 0x1234 ||
			string(slices.Concat(p.MID, p.RID, p.RepairedRID, p.Payload)) != "0hilowvideo" {
			t.Errorf("profile %#x: %+v, %v", profile, p, err)
		}
	}
}

func TestRTCPGoesBothWaysWithPion(t *testing.T) {
	seqs := []uint16{65530, 65535, 0, 10, 11, 500}
	sender := SenderReport{SSRC: 5, NTP: 1 << 40, Timestamp: 90000, Packets: 3, Octets: 4}
	ours := sender.Append(AppendPLI(AppendNACK(ReceiverReport{SSRC: 5, LastSR: 6, SinceLastSR: 7}.Append(nil), 5, seqs), 5))
	read, err := rtcp.Unmarshal(ours)
	if err != nil || len(read) != 4 || read[0].(*rtcp.ReceiverReport).Reports[0].Delay != 7 {
		t.Fatalf("Pion reads %v, %v", read, err)
	}
	var asked []uint16
	for _, pair := range read[1].(*rtcp.TransportLayerNack).Nacks {
		asked = append(asked, pair.PacketList()...)
	}
	if !slices.Equal(asked, seqs) {
		t.Errorf("Pion reads a NACK for %v", asked)
	}

	theirs, _ := rtcp.Marshal(append(read, &rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 5}}}))
	var kinds []Kind
	for kind, packet := range Compound(theirs) {
		report, _ := ParseSenderReport(packet)
		if kinds = append(kinds, kind); kind > KindApp && MediaSSRC(packet) != 5 || !IsRTCP(packet) ||
			kind == KindNACK && !slices.Equal(slices.Collect(NACKed(packet)), seqs) || kind == KindSenderReport && report != sender {
			t.Errorf("kind %#x is misread", kind)
		}
	}
	if want := []Kind{KindReceiverReport, KindNACK, KindPLI, KindSenderReport, KindFIR}; !slices.Equal(kinds, want) {
		t.Errorf("kinds %#x, want %#x", kinds, want)
	}
}

func TestUnwrapTakesTheNearerWay(t *testing.T) {
	for _, tc := range [][2]int64{{65535, 65536}, {65536, 65535}, {0, -1}, {1 << 20, 1<<20 + 32767}} {
		if got := Unwrap(tc[0], uint16(tc[1])); got != tc[1] {
			t.Errorf("near %d: %d, want %d", tc[0], got, tc[1])
		}
	}
}

func FuzzParsers(f *testing.F) {
	ext := session.Extensions{TransportSeq: 3, MID: 4, RID: 10}
	var recorder Recorder
	recorder.Record(1, 1e9)
	recorder.Record(30, 2e9)
	f.Add(header.AppendPadding(nil, ext, 40))
	f.Add(AppendNACK(recorder.Append(SenderReport{}.Append(nil), 1), 1, []uint16{1, 2}))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var p Packet
		if p.Parse(datagram, ext) == nil {
			p.Unrepair()
		}
		for _, packet := range Compound(datagram) {
			var r Report
			if _ = r.Parse(packet); len(r.Arrivals) > maxArrivals {
				t.Errorf("%d arrivals", len(r.Arrivals))
			}
			_, _ = ParseSenderReport(packet)
			_, _ = MediaSSRC(packet), slices.Collect(NACKed(packet))
		}
	})
}

func TestPionReadsAFIR(t *testing.T) {
	read, err := rtcp.Unmarshal(AppendPLI(AppendFIR(nil, 5, 9), 5))
	if err != nil || len(read) != 2 {
		t.Fatalf("Pion reads %v, %v", read, err)
	}
	if fir := read[0].(*rtcp.FullIntraRequest); fir.MediaSSRC != 0 || !slices.Equal(fir.FIR, []rtcp.FIREntry{{SSRC: 5, SequenceNumber: 9}}) {
		t.Errorf("Pion reads %+v", fir)
	}
}
