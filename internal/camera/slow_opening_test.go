package camera

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestTheFirstPicturesOfASlowSourceWithNoTimestampsKeepTheirArrivals(t *testing.T) {
	t.Parallel()
	var picture bytes.Buffer
	jpeg.Encode(&picture, image.NewYCbCr(image.Rect(0, 0, 160, 96), image.YCbCrSubsampleRatio420), nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "multipart/x-mixed-replace;boundary=b")
		for n := 0; r.Context().Err() == nil; n++ {
			fmt.Fprintf(w, "--b\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n%s\r\n", picture.Len(), picture.Bytes())
			if w.(http.Flusher).Flush(); n < 5 {
				time.Sleep(time.Second)
			}
			time.Sleep(frameTime)
		}
	}))
	t.Cleanup(server.Close)
	r, kept := prepare(t, source.Source{Name: server.URL + "/v.mjpg"}, client.H264), new(tally)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], unitsAsFrames{kept}, kept
	r.start(func(client.Frame) {})
	eventually(t, "they are recorded", func() bool { _, frames := kept.got(); return len(frames) > 5 })
	_, frames := kept.got()
	if apart := frames[5].PTS - frames[0].PTS; apart < 4*time.Second {
		t.Errorf("they are said to have come together: 5 s within %v", apart)
	}
}
