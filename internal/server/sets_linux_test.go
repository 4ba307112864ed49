package server_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
)

// setsOnRequest is a GStreamer pipeline that sends an SPS and a PPS only when a FIR asks for them.
func setsOnRequest(requests string) string {
	return fmt.Sprintf("videotestsrc is-live=true pattern=ball ! video/x-raw,format=I420,width=320,height=180"+
		" ! x264enc tune=zerolatency key-int-max=30 option-string=repeat-headers=0 ! video/x-h264,profile=constrained-baseline,stream-format=avc ! rtph264pay"+
		" ! application/x-rtp,media=video,encoding-name=H264,payload=96 ! identity name=%s ! valve name=link"+
		" ! webrtcbin name=whip bundle-policy=max-bundle", requests)
}

const sessionEnded = "an encoder's session was ended"

func TestGStreamerIsAskedForItsParameterSetsAfterALoss(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	gstreamer := f.gstreamer(r, setsOnRequest("heeded"))
	v := f.watch(r, "gst", client.WatchConfig{})
	v.awaitVideo()
	for range 2 {
		before := v.got()
		gstreamer.Signal(syscall.SIGUSR1)
		v.await("video after the loss", afterGap(before[len(before)-1].Reached, 300*time.Millisecond))
	}
	decodes(t, v.got())
	if strings.Contains(f.log.String(), sessionEnded) {
		t.Error("its session was ended")
	}
}

// afterGap passes the frames that follow the first gap of that length, after a frame that reached the relay at last.
func afterGap(last time.Time, gap time.Duration) func(client.Frame) bool {
	passed := false
	return func(frame client.Frame) bool {
		passed = passed || frame.Reached.Sub(last) > gap
		last = frame.Reached
		return passed
	}
}

func TestAnEncoderThatWillNotSendItsParameterSetsIsHungUpOn(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.gstreamer(r, setsOnRequest("deaf"))
	eventually(t, "the end of its session", func() bool { return strings.Contains(f.log.String(), sessionEnded) })
	if log := f.log.String(); !strings.Contains(log, "SPS and PPS") {
		t.Error("the log does not say why")
	}
	eventually(t, "no camera in the list", func() bool {
		return !strings.Contains(call("GET", r.url+"/api/cameras", f.token(watching("*")), "").body, `"gst"`)
	})
}
