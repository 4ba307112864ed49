package camera

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// wholeOf reads so many pictures, and returns how many of them pass for whole.
func wholeOf(t *testing.T, d *decode.Decoder, pictures int) (whole int) {
	for n := range pictures {
		if p, err := d.Next(); err != nil {
			t.Fatalf("picture %d: %v", n, d.End(err))
		} else if !p.Damaged {
			whole++
		}
	}
	return whole
}

func TestAPipeOfFLVIsShownAfterItsEncoderHasChangedItsSettings(t *testing.T) {
	t.Parallel()
	const flv, fileHeader = " -c:v libx264 -preset ultrafast -g 10 -f flv", 13
	src, pipe := standingPipe(t)
	decoders := decodersOf(t.Context(), src, source.Options{})
	go pipe.Write(slices.Concat(encodedBy(flv), encodedBy("-s 192x96 -coder 1 -output_ts_offset 2" + flv)[fileHeader:]))
	d := testkit.Must(decoders.Open(t.Context()))
	defer d.End(nil)
	if whole := wholeOf(t, d, 95); whole < 95 {
		t.Errorf("%d pictures of 95 pass for whole", whole)
	}
}

func TestBareH264WithParameterSetsOnlyAtItsStartOutlivesItsDecoder(t *testing.T) {
	t.Parallel()
	for bare, sets := range map[string]string{
		"-c:v libx264 -preset ultrafast -g 5 -f h264":                                                                  "7|8",
		"-c:v libx265 -preset ultrafast -x265-params keyint=5:bframes=0:open-gop=0:pools=none:log-level=error -f hevc": "32-34",
	} {
		src, pipe := standingPipe(t)
		decoders := decodersOf(t.Context(), src, source.Options{})
		first, rest := encodedBy(bare), encodedBy(bare+" -bsf:v filter_units=remove_types="+sets)
		go pipe.Write(slices.Concat(first, bytes.Repeat(rest, 1000)))
		for range 3 {
			d, err := decoders.Open(t.Context())
			if err != nil {
				t.Fatalf("%s: the next decoder has no picture: %v", bare, err)
			}
			wholeOf(t, d, 100)
			if whole := wholeOf(t, d, 20); whole < 20 {
				t.Errorf("%s: %d pictures of 20 pass for whole", bare, whole)
			}
			d.End(nil)
		}
	}
}

func TestFLVOverHTTPIsShownAfterItsEncoderHasChangedItsSettings(t *testing.T) {
	changeSettingsOverHTTP(t, 1<<30)
}

func TestFLVIsShownThoughHTTPCutsItsNewSettingsIntoChunks(t *testing.T) {
	changeSettingsOverHTTP(t, 30)
}

func changeSettingsOverHTTP(t *testing.T, chunkSize int) {
	const flv, fileHeader = " -c:v libx264 -preset ultrafast -g 10 -f flv", 13
	video := slices.Concat(encodedBy(flv), encodedBy("-s 192x96 -coder 1 -output_ts_offset 2" + flv)[fileHeader:])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for chunk := range slices.Chunk(video, chunkSize) {
			flushed{w}.Write(chunk)
		}
		<-r.Context().Done()
	}))
	defer server.Close()
	d := testkit.Must(open(t.Context(), source.Source{Name: server.URL}))
	defer d.End(nil)
	wholeOf(t, d, 60)
	if whole := wholeOf(t, d, 30); whole < 30 {
		t.Errorf("after the change, %d pictures of 30 pass for whole", whole)
	}
}
