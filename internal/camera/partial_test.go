package camera

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortsplib/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAChecksumOrAServersMarkShowsThatH265LostAPart(t *testing.T) {
	const cut, trailing = 35, "\x02\x01"
	for name, tc := range map[string]struct {
		options string
		slices  int
		mark    byte
		from    int
	}{
		"a checksum":             {":hash=1", 1, 0, cut + 1}, // ffmpeg 5.1 does not check a picture whose last block it has not reached
		"a mark on a late slice": {":slices=2:qp=4", 2, 0x80, cut},
	} {
		file := encodeTo(t, "flight.hevc", smallH265+tc.options)
		if _, got := playThrough(t, file, 90); len(got) > 0 {
			t.Errorf("%s: with no loss, these count as damaged: %v", name, got)
		}
		units, n := bytes.Split(testkit.Must(os.ReadFile(file)), []byte(startCode)), 0
		for i, unit := range units {
			if !bytes.HasPrefix(unit, []byte(trailing)) {
				continue
			}
			if n++; n == cut*tc.slices {
				unit[0] |= tc.mark
				units[i] = unit[:len(unit)-40]
			}
		}
		testkit.Must(0, os.WriteFile(file, bytes.Join(units, []byte(startCode)), 0o600))
		if _, got := playThrough(t, file, 60); !slices.Contains(got, tc.from) || !slices.Contains(got, 39) || slices.Contains(got, 2) {
			t.Errorf("%s: these count as damaged: %v", name, got)
		}
	}
}

func TestAJPEGThatTheDecoderGaveUpOnIsDamaged(t *testing.T) {
	const cut, scan = 40, "\xff\xda"
	file := encodeTo(t, "flight.mjpeg", "-q 2")
	scans := bytes.Split(testkit.Must(os.ReadFile(file)), []byte(scan))
	copy(scans[cut+1][1000:], strings.Repeat("\x00\xff\x00\xff\x00\xff\x00\xff\x00", 8)) // no code is all ones
	testkit.Must(0, os.WriteFile(file, bytes.Join(scans, []byte(scan)), 0o600))
	if _, got := playThrough(t, file, 100); !slices.Contains(got, cut) || slices.Contains(got, 5) || slices.Contains(got, 99) {
		t.Errorf("these count as damaged: %v", got)
	}
}

func TestH265ThatLostALastFragmentBeforeAServerIsDamaged(t *testing.T) {
	const cut = 45
	s, address := &sieve{omits: func(int) bool { return false }}, freeAddress()
	s.server = gortsplib.Server{Handler: s, RTSPAddress: address, WriteQueueSize: 4096}
	testkit.Must(0, s.server.Start())
	defer s.server.Close()
	url := "rtsp://" + address + "/main"
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=r=30 -frames:v 150 "+eagerEncoders["H.265"]+" -f rtsp -rtsp_transport tcp -pkt_size 300 "+url)...).Output())
	eventually(t, "the flight is recorded", s.recorded.Load)
	var ends []int
	for i, p := range s.packets {
		if p.Marker {
			ends = append(ends, i)
		}
	}
	s.packets = slices.Delete(s.packets, ends[cut], ends[cut]+1)
	for i, p := range s.packets {
		p.SequenceNumber = uint16(i)
	}
	for n, is := range verdictsOf(t, url, 0, 100) {
		if !is && n >= cut && n < 90 || is && (n < 5 || n > 93) {
			t.Fatalf("picture %d counts as damaged: %v", n, is)
		}
	}
}
