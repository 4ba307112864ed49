package ingest

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"
)

// thinned takes the timestamps out of ffmpeg's video, but for one picture's in every.
func thinned(stream []byte, every int) []byte {
	stream, n := bytes.Clone(stream), -1
	for p := range slices.Chunk(stream, tsPacket) {
		if string(p[1:3]) != beginsVideo {
			continue
		}
		if n++; n%every != 0 {
			_, header, _ := bytes.Cut(p[4:], []byte(startCode+"\xe0"))
			header[3] = 0
			copy(header[5:], bytes.Repeat([]byte{0xff}, int(header[4])))
		}
	}
	return stream
}

const beginsVideo, continuesVideo = "\x41\x00", "\x01\x00"

// merged puts so many pictures in each PES packet.
func merged(stream []byte, every int) []byte {
	var packets [][]byte
	var out []byte
	n := -1
	for p := range slices.Chunk(stream, tsPacket) {
		payload := p[4+int(p[3]>>5&1)*(1+int(p[4])):]
		switch string(p[1:3]) {
		case beginsVideo:
			if n++; n%every == 0 {
				packets, payload = append(packets, []byte(startCode+"\xe0\x00\x00")), payload[6:]
			} else {
				payload = payload[9+payload[8]:]
			}
			fallthrough
		case continuesVideo:
			packets[n/every] = append(packets[n/every], payload...)
		default:
			out = append(out, p...)
		}
	}
	var count byte
	for _, pes := range packets {
		pid := beginsVideo
		for payload := range slices.Chunk(pes, tsPacket-4) {
			header := []byte{syncByte, pid[0], pid[1], 0x10 | count&0xf}
			if room := tsPacket - 4 - len(payload); room > 0 {
				header[3] |= 0x20
				header = slices.Concat(header, []byte{byte(room - 1), 0}, bytes.Repeat([]byte{0xff}, room))[:4+room]
			}
			out, pid, count = append(append(out, header...), payload...), continuesVideo, count+1
		}
	}
	return out
}

func sameUnit(a, b Unit) bool {
	near := func(a, b time.Duration) bool { return (a - b).Abs() < time.Millisecond }
	return near(a.PTS, b.PTS) && near(a.DTS, b.DTS) && a.Key == b.Key && bytes.Equal(bytes.Trim(a.Data, "\x00"), bytes.Trim(b.Data, "\x00"))
}

const sparseX265 = "-c:v libx265 -preset veryfast -x265-params keyint=12:pools=none:frame-threads=1:log-level=error"

var sparseEncoders = []string{
	x264, "-c:v libx264 -g 12 -bf 2 -x264-params b-adapt=0", "-c:v libx264 -g 20 -bf 7 -x264-params b-adapt=0:open-gop=1:slices=3",
	"-vf fps=30000/1001 -frames:v 50 -c:v libx264 -g 11", "-c:v libx264 -g 12 -flags +ildct", "-c:v libx264 -g 1",
	sparseX265, sparseX265 + ":open-gop=0", "-c:v mpeg2video -g 12 -bf 2", "-c:v mpeg4 -g 12",
}

func TestAPictureWithNoTimestampIsGivenItsOwn(t *testing.T) {
	t.Parallel()
	for n, encoder := range sparseEncoders {
		stream := encoded(encoder + []string{" -omit_video_pes_length 0", ""}[n%2] + " -f mpegts")
		sent := demuxed(stream)
		for _, every := range []int{2, 3, 12, 17} {
			for name, thin := range map[string]func([]byte, int) []byte{"thinned": thinned, "merged": merged} {
				if name == "merged" && sent[0].Codec == MPEG4 { // whose B-frames may be packed so, and stamped later
					continue
				}
				if got := demuxed(thin(stream, every)); len(got) != pictures || !slices.EqualFunc(got, sent, sameUnit) {
					t.Errorf("%s, %s to one timestamp in %d:\n got %s\nwant %s", encoder, name, every, outline(got), outline(sent))
				}
			}
		}
	}
}

func TestNoTwoPicturesOfAnUnevenSourceAreGivenOneTimestamp(t *testing.T) {
	got, stamps := demuxed(thinned(encoded("-r 30000/1001 -fps_mode vfr -c:v libx264 -g 11 -omit_video_pes_length 0 -f mpegts"), 3)), map[int64]bool{}
	for _, u := range got {
		stamps[u.PTS.Milliseconds()] = true
	}
	if len(stamps) != pictures {
		t.Errorf("got %s", outline(got))
	}
}

func TestALossAmongPicturesWithNoTimestampsCostsNoLaterKeyframeItsTime(t *testing.T) {
	t.Parallel()
	stream := encoded(sparseEncoders[1] + " -f mpegts")
	sent, datagrams := demuxed(stream), slices.Collect(slices.Chunk(thinned(stream, 7), 7*tsPacket))
	for lost := len(datagrams) / 4; lost < len(datagrams)*2/3; lost++ {
		got := demuxed(slices.Delete(slices.Clone(datagrams), lost, lost+1)...)
		stamped := demuxed(stream[:lost*7*tsPacket], stream[(lost+1)*7*tsPacket:])
		damaged := false
		for n, u := range got {
			if damaged = (damaged || u.Lost) && !u.Key; len(got) != len(stamped) || u.Lost != stamped[n].Lost || !damaged && !sameUnit(u, stamped[n]) {
				t.Fatalf("without datagram %d, of %s\nthere is %s", lost, outline(sent), outline(got))
			}
		}
	}
}

func TestPicturesWaitForATimestampOnlyUntilTheRateIsKnownOrTheStreamEnds(t *testing.T) {
	stream := encoded(x264 + " -omit_video_pes_length 0 -f mpegts")
	for every, want := range map[int]int{10: pictures, pictures: 1} {
		var got []Unit
		d := demuxer{assembler: assembler{emit: func(u Unit) { got = append(got, u) }}}
		if d.write(thinned(stream, every)); len(got) != want {
			t.Errorf("with one timestamp in %d, %d pictures have come", every, len(got))
		}
		if d.end(); !slices.EqualFunc(got, demuxed(stream), sameUnit) {
			t.Errorf("with one timestamp in %d, it ends as %s", every, outline(got))
		}
	}
}

func TestAFurtherLayerOfH265IsNoOtherPicture(t *testing.T) {
	const base, alpha = startCode + "\x26\x01\x80", startCode + "\x26\x09\x80"
	if c := (&track{codec: H265}).read([]byte(base + alpha + base)); !slices.Equal(c.others, []int{len(base + alpha)}) {
		t.Errorf("other pictures begin at %v", c.others)
	}
}

func TestNoPictureIsCountedAheadOfItsArrivalUnlessItCameInARush(t *testing.T) {
	stream := encoded(x264 + ` -vf select=gte(n\,30)+not(mod(n\,2)) -fps_mode passthrough -omit_video_pes_length 0 -f mpegts`)
	sent := demuxed(stream)
	for _, pace := range []time.Duration{1, 100} {
		var got []Unit
		d, n := demuxer{assembler: assembler{emit: func(u Unit) { got = append(got, u) }}}, 0
		d.now = time.Unix(1e9, 0) // its tables come with its first picture
		for p := range slices.Chunk(thinned(stream, 5), tsPacket) {
			if string(p[1:3]) == beginsVideo {
				d.now, n = d.now.Add((sent[n].PTS-sent[max(n-1, 0)].PTS)/pace), n+1
			}
			d.write(p)
		}
		if got[0].Arrived.IsZero() {
			t.Fatal("the first picture has no arrival")
		}
		for n, u := range sent {
			if out := (got[n].PTS - u.PTS).Abs(); n < 15 && out > 0 || pace == 1 && out > jitter {
				t.Fatalf("at %d times its pace: %s", pace, outline(got))
			}
		}
	}
}

// Until its next timestamp, it sends just what one does that is falling behind. A recording waits for that, and then needs each one's place.
func TestPicturesWithNoTimestampsAreNeverTooYoungWhenTheirSourceSlowsAndSayTheirPlaces(t *testing.T) {
	stream := encoded(x264 + ` -vf select=lt(n\,20)+not(mod(n\,2)) -fps_mode passthrough -omit_video_pes_length 0 -f mpegts`)
	got := demuxed(thinned(stream, 5))
	for n, u := range demuxed(stream) {
		if early := u.PTS - got[n].PTS; early < 0 || early > 160*time.Millisecond || u.Counted || got[n].Counted != (n%5 != 0) || got[n].Shown != n {
			t.Errorf("picture %d is %v early, in place %d, and counted: %v", n, early, got[n].Shown, got[n].Counted)
		}
	}
	for _, encoder := range sparseEncoders {
		got := demuxed(thinned(encoded(encoder+" -omit_video_pes_length 0 -f mpegts"), 7))
		slices.SortFunc(got, func(a, b Unit) int { return cmp.Compare(a.PTS, b.PTS) })
		for n, u := range got {
			if u.Shown != got[0].Shown+n {
				t.Fatalf("%s: picture %d is in place %d", encoder, n, u.Shown)
			}
		}
	}
}
