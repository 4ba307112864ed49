package web_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// recordLongGroups keeps 20 s that have a keyframe every 8 s. The frames from one number until another never come.
func recordLongGroups(t *testing.T, lostFrom, lostUntil int) flight {
	const delimiter, group = "\x00\x00\x00\x01\x09", 240
	f := flight{t.TempDir(), time.Now().Add(-time.Hour)}
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=160x90:r=30 -frames:v 600 -c:v libx264 -preset ultrafast -tune zerolatency -g 240 -aud 1 -f h264 -")...).Output())
	recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Capture, Log: slog.New(slog.DiscardHandler)}))
	for n, data := range bytes.Split(stream, []byte(delimiter))[1:] {
		if n < lostFrom || n >= lostUntil {
			recorder.Unit(source.ID{}, ingest.Unit{
				Codec: ingest.H264, Data: append([]byte(delimiter), data...), Key: n%group == 0, Lost: n > 0 && n == lostUntil,
				PTS: f.at(n).Sub(f.start), NoDTS: true, Captured: f.at(n), Arrived: f.at(n),
			})
		}
	}
	must(t, recorder.Close())
	t.Setenv("STEADYCAST_STORE", f.dir)
	return f
}

// showingFrom returns a script that tells whether the page shows some frame, or a later one.
func (f flight) showingFrom(frame int) string {
	return fmt.Sprintf(`($('.shown') && !$('#headline').textContent && Date.parse($('#when').textContent.slice(-27, -4) + 'Z') > %d)`, f.at(frame).UnixMilli()-4)
}

func TestThePageGoesOnToTheFirstKeyframeThatATokenOpens(t *testing.T) {
	f := recordLongGroups(t, 0, 0)
	r := startRelay(t)
	page := r.url + "/recordings#camera=mast&token=" + r.token(token.Grant{Watch: []string{"mast"}, Recordings: &token.Span{From: f.at(250)}}, time.Hour)
	openAfter(t, seeRecording, page).await(f.showingFrom(480))
	b := openAfter(t, seeRecording, page+"&time="+f.at(255).UTC().Format(time.RFC3339Nano))
	b.await(`$('#cause').textContent.includes('built on')`)
	b.run(`$('#play').click()`)
	b.await(f.showingFrom(480))
}

func TestNoFrameFromBeforeAHoleStandsForTheDamageAfterIt(t *testing.T) {
	f := recordLongGroups(t, 111, 467) // the pictures' numbers then go back, so Chromium drops them
	b := openAfter(t, seeRecording, f.link(startRelay(t), 469))
	b.await(`settled() || $('#headline').textContent === 'No picture'`)
	if eval[bool](b, `Boolean(settled()) && !`+f.showingFrom(467)) {
		t.Fatalf("it shows the frame of %s", eval[string](b, `$('#when').textContent`))
	}
	b.run(`$('#play').click()`)
	b.await(f.showingFrom(480))
}
