package server_test

import (
	"bytes"
	"context"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

var h264Clip = sync.OnceValues(func() (*footage.Clip, error) { return footage.PipelineH264(context.Background()) })

// decodes saves frames as `steadycast watch` does, checks that ffmpeg decodes
// every one without a word of complaint, and returns the widths in turn.
func decodes(t *testing.T, frames []client.Frame) (widths []int) {
	t.Helper()
	var file bytes.Buffer
	writer := recording.NewWriter(&file)
	for _, frame := range frames {
		if err := writer.Write(frame); err != nil {
			t.Fatal(err)
		}
	}
	writer.Flush()
	var complaints strings.Builder
	decoder := exec.Command("ffprobe", "-loglevel", "warning", "-err_detect", "aggressive", "-show_entries", "frame=width", "-of", "default=nw=1:nk=1", "-")
	decoder.Stdin, decoder.Stderr = &file, &complaints
	for width := range strings.FieldsSeq(string(testkit.Must(decoder.Output()))) {
		widths = append(widths, testkit.Must(strconv.Atoi(width)))
	}
	if complaints.Len() > 0 || len(widths) != len(frames) {
		t.Fatalf("%d of %d frames decoded:\n%s", len(widths), len(frames), &complaints)
	}
	return slices.Compact(widths)
}

func TestWhatIsSavedAcrossSwitchesAndLossesDecodes(t *testing.T) {
	lossy := func(capacity units.Bitrate) netem.Spec {
		return netem.Spec{Delay: 15 * time.Millisecond, Lane: netem.Lane{Capacity: capacity, Loss: netem.Loss{Rate: 0.01, Burst: 2}}}
	}
	for codec := range media.Codec(media.Codecs) {
		t.Run(codec.String(), func(t *testing.T) {
			f := newFirm(t)
			clip := footage.Pipeline()
			if codec == media.H264 {
				clip = testkit.Must(h264Clip())
			}
			r := f.lone()
			f.publish(r, "drone", clip)
			network := testkit.Must(link.NewNetwork())
			t.Cleanup(network.Close)
			wire := link.NewLink(lossy(20*units.Mbps), time.Now(), 1)
			v := f.watch(r, "drone", client.WatchConfig{Network: client.Network{
				HTTP: &link.Gateway{Path: network.NewPath(wire)}, ClockOffset: time.Hour, ClockDriftPPM: -100,
			}})

			v.await("a higher layer", func(frame client.Frame) bool { return frame.Layer > 0 })
			wire.Reshape(lossy(700 * units.Kbps))
			v.await("the base layer", func(frame client.Frame) bool { return frame.Layer == 0 })
			cut, outage := time.Now(), lossy(700*units.Kbps)
			outage.Outages = []netem.Outage{{For: 700 * time.Millisecond}}
			wire.Reshape(outage)
			v.await("video after a loss beyond repair", func(frame client.Frame) bool { return frame.Captured.After(cut) })

			if widths := decodes(t, v.got()); len(widths) < 3 {
				t.Errorf("the picture's widths were %v, want a climb and a fall", widths)
			}
		})
	}
}

func TestAViewerWaitsForItsCameraAndHopsToAnother(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	v := f.watch(r, "first", client.WatchConfig{})
	eventually(t, "the viewer is told why it waits", func() bool { return strings.Contains(v.Stats().Why, "nothing is coming") })
	publisher := f.publish(r, "first", footage.Pipeline())
	f.publish(r, "second", footage.Pipeline())
	v.await("frames that seem no younger than they are", func(frame client.Frame) bool {
		return media.Timestamp(frame.Timestamp).Sub(media.Timestamp(publisher.Timestamp(frame.Captured))) >= 0
	})
	for query, want := range map[string]int{"": 2, "find=SEC": 1, "limit=1": 1, "limit=1&also=second": 2, "find=third&also=first": 1} {
		if got := get[struct{ Cameras []any }](r.url+"/api/cameras?"+query, f.token(watching("*"))).Cameras; len(got) != want {
			t.Errorf("%q lists %v, want %d", query, got, want)
		}
	}
	if err := v.Hop("second"); err != nil {
		t.Fatal(err)
	}
	hopped := len(v.got())
	v.awaitVideo()
	if slices.ContainsFunc(v.got()[hopped:], func(frame client.Frame) bool { return frame.Camera != "second" }) {
		t.Error("the first camera was shown after the hop")
	}
	decodes(t, v.got())
}
