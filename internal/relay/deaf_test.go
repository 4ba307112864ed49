package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// pads has a publisher send only its Ladder and padding for a while, with a Pong every so often or never. It returns what is shown of the others.
func (b *bench) pads(p *rival, d, answerEvery time.Duration, others ...*rival) (shown string) {
	for waited := 100 * ms; waited <= d; waited += 100 * ms {
		p.serial++
		p.seq++
		ladder := control.Ladder{Serial: p.serial, Epoch: 1, Timeline: p.timeline, Rungs: media.Ladder{{Live: true, Interval: 50 * ms}}}
		b.Receive(b.now, b.now, p.id, control.AppendJSON(nil, control.KindLadder, ladder))
		b.Receive(b.now, b.now, p.id, wire.Header{PayloadType: 96, SSRC: 1, Seq: p.seq}.AppendPadding(nil, session.Extensions{}, 40))
		if answerEvery > 0 && waited%answerEvery == 0 {
			b.Receive(b.now, b.now, p.id, control.Pong{Epoch: 1, Echo: control.StampAt(b.now)}.Append(nil))
		}
		if len(others) == 0 {
			b.run(100 * ms)
		}
		shown += b.shown(100*ms, others...)
	}
	return shown
}

func TestAMainThatOnlyPadsKeepsItsNameOnlyWhileItAnswers(t *testing.T) {
	b := newBench(10)
	main, spare := b.ranked(b.steered('m', 0), 1), b.ranked(b.steered('s', 0), 0)
	b.shown(3*time.Second, main, spare)
	if shown := b.pads(main, 14*time.Second, 1400*ms, spare); shown != "" {
		t.Errorf("while it answers, %q is shown", shown)
	}
	if b.pads(main, 1800*ms, 0, spare) == "" {
		t.Error("it has been deaf for 1.8 s, and the spare is not shown")
	}
	if shown := b.pads(main, 10*time.Second, 0, spare); len(shown) != 100 {
		t.Errorf("the spare is shown for %d tenths of a second, of 100", len(shown))
	}
	if b.shown(200*ms, main, spare); b.shown(time.Second, main, spare) != "m" {
		t.Error("it hears again, and is not shown")
	}
}

func TestADeafCameraThatOnlyPadsIsNotCalledLive(t *testing.T) {
	b := newBench(10)
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	if b.pads(camera, 2*time.Second, 0); b.Snapshot(b.now).Sources[0].Ladder[media.Base].Live {
		t.Error("operators are told that it is live")
	}
	if b.pads(camera, 10*time.Second, 0); len(b.Statement(b.now).Here) > 0 {
		t.Error("it is still listed")
	}
}

func TestAViewerWhoIsSentNoFramesIsNotSaidToHaveAPicture(t *testing.T) {
	b := newBench(10)
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	viewer, _ := b.offer(insister)
	for range 20 {
		b.ping(viewer, 1, b.now)
		b.shown(100*ms, camera)
	}
	for tenth := range 30 {
		if v := b.ViewersAt(b.now)[0]; (v.Layer == media.NoLayer || v.Broken) != (tenth > 2) {
			t.Fatalf("%d tenths of a second after its last frame, it is %+v", tenth, v)
		}
		b.ping(viewer, 1, b.now)
		b.pads(camera, 100*ms, 100*ms)
	}
}

func TestAViewerWhoIsSentOnlyTheStartsOfKeyframesIsNotSaidToHaveAPicture(t *testing.T) {
	b := newBench(10)
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	viewer, _ := b.offer(insister)
	for tenth := range 50 {
		camera.truncated = tenth >= 20
		b.ping(viewer, 1, b.now)
		b.shown(100*ms, camera)
		if v := b.ViewersAt(b.now)[0]; tenth > 10 && (v.Layer == media.NoLayer || v.Broken) != camera.truncated {
			t.Fatalf("after %d tenths of a second, it is %+v", tenth, v)
		}
	}
}

func TestAFrameRateThatVariesIsNoBrokenPicture(t *testing.T) {
	b := newBench(10)
	camera := b.steered('c', 0)
	b.shown(time.Second, camera)
	viewer, _ := b.offer(insister)
	for range 20 {
		b.ping(viewer, 1, b.now)
		b.shown(100*ms, camera)
	}
	ladder := control.Ladder{Serial: camera.serial + 1, Epoch: 1, Timeline: camera.timeline, Rungs: media.Ladder{{Live: true, Interval: 50 * ms}}}
	b.Receive(b.now, b.now, camera.id, control.AppendJSON(nil, control.KindLadder, ladder))
	b.ping(viewer, 1, b.now)
	if b.run(400 * ms); b.ViewersAt(b.now)[0].Broken {
		t.Errorf("450 ms after a frame, it is %+v", b.ViewersAt(b.now)[0])
	}
}
