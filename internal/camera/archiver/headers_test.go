package archiver

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// withSubLayer makes a VPS or an SPS of x265's declare a second temporal layer, and its level (H.265 §7.3.3).
func withSubLayer(set []byte) (changed []byte) {
	f := fields{data: h264.EmulationPreventionRemove(set), at: 144}
	layers, profileEnds := 28, 144
	if h265.NALUType(set[0]>>1) == h265.NALUType_SPS_NUT {
		layers, profileEnds, f.at = 20, 120, 120
		for _, field := range "uuuufuuu" {
			if field == 'u' {
				f.golomb()
			} else {
				f.flag()
			}
		}
	}
	var b string
	for _, each := range f.data {
		b += fmt.Sprintf("%08b", each)
	}
	b = b[:layers] + "001" + b[layers+3:profileEnds] + "01" + strings.Repeat("0", 14) + b[profileEnds-8:f.at] + "0" + b[f.at+1:]
	for ; b != ""; b = b[8:] {
		next := byte(testkit.Must(strconv.ParseUint(b[:8], 2, 8)))
		if next <= 3 && strings.HasSuffix(string(changed), "\x00\x00") {
			changed = append(changed, 3)
		}
		changed = append(changed, next)
	}
	return changed
}

func TestH265IsKeptThoughTheLibraryRefusesItsHeader(t *testing.T) {
	t.Parallel()
	v, r := encode(ingest.H265, "96x64", 4, "-c:v libx265 -preset ultrafast -x265-params log-level=0:keyint=25:bframes=3:open-gop=0 -f mpegts"), newRig(t)
	r.send(v.units, func(_ int, u *unit) bool {
		units := nalUnits(u.Data)
		u.Data = nil
		for _, unit := range units {
			if kind := h265.NALUType(unit[0] >> 1); kind == h265.NALUType_VPS_NUT || kind == h265.NALUType_SPS_NUT {
				unit = withSubLayer(unit)
			}
			u.Data = slices.Concat(u.Data, []byte(startCode), unit)
		}
		return true
	})
	r.stop()
	times := r.wantClip(between(-second, 4*second), v.pictures)
	if i := len(times) - 2; times[i]-times[0] != time.Duration(i)*frame || !slices.IsSorted(times) {
		t.Errorf("its B-frames are at %v", times)
	}
	if r.last.Width != 96 || r.last.Height != 64 {
		t.Errorf("it is listed as %+v", r.last.Format)
	}
}

func FuzzHeaders(f *testing.F) {
	f.Add([]byte(startCode + "\x67\x42\x00\x1e\x00" + startCode + "\x68\xce"))
	f.Add([]byte(startCode + "\x40\x01" + startCode + "\x42\x01\x03" + startCode + "\x44\x01"))
	f.Add([]byte("\x0c\x00\x02\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []ingest.Codec{ingest.H264, ingest.H265, ingest.AV1, ingest.VP8, ingest.Sorenson, ingest.MJPEG} {
			var c cutter
			c.add(unit{Unit: ingest.Unit{Codec: codec, Key: true, Data: data}})
			if kept := c.open != nil; kept == (c.unkept.count(false) == 1) {
				t.Errorf("as %s it is neither kept nor counted, or both", codec)
			}
		}
	})
}
