package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/browser"
)

// publishScript sends the camera in three layers of VP8, each named by its
// number. All else is as Chromium comes, but that the pictures keep their size.
const publishScript = `(async () => {
  const camera = await navigator.mediaDevices.getUserMedia({ video: { width: 1280, height: 720, frameRate: 30 } });
  const connection = globalThis.connection = new RTCPeerConnection();
  const transceiver = connection.addTransceiver(camera.getVideoTracks()[0], {
    direction: 'sendonly',
    sendEncodings: [300e3, 1200e3, 3500e3].map((maxBitrate, layer) => ({ rid: String(layer), scaleResolutionDownBy: 4 >> layer, maxBitrate })),
  });
  transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter(({ mimeType }) => /VP8|rtx/.test(mimeType)));
  await transceiver.sender.setParameters({ ...transceiver.sender.getParameters(), degradationPreference: 'maintain-resolution' });
  await connection.setLocalDescription();
  const answer = await fetch('/whip/recorded', { method: 'POST', headers: { 'Content-Type': 'application/sdp' }, body: connection.localDescription.sdp });
  await connection.setRemoteDescription({ type: 'answer', sdp: await answer.text() });
  return true;
})()`

// throughChromium has Chromium take the video for its camera, and publish it to a relay over WHIP.
func throughChromium(ctx context.Context, video string, t *take) error {
	listener := &tap{take: t}
	relay, err := server.Start(server.Config{Open: true, Lab: server.Lab{
		Tap: func(shell session.Shell, build func(session.Shell) session.Server) session.Server {
			listener.shell, listener.Server = shell, build(shell)
			return listener
		},
	}})
	if err != nil {
		return err
	}
	page, err := browser.Open(ctx, string(relay.Addrs().URL)+"/healthz", chromedp.Flag("use-fake-ui-for-media-stream", true),
		chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-file-for-fake-video-capture", video))
	if err == nil {
		if _, err = browser.Eval[bool](page, publishScript); err == nil {
			<-ctx.Done()
		}
		page.Close()
	}
	relay.Close()
	return errors.Join(err, listener.err)
}

// tap stands before a relay that has one publisher. It puts the publisher's
// packets together again, and sends it the take's requests.
type tap struct {
	session.Server
	shell   session.Shell
	take    *take
	id      session.ID
	terms   session.Terms
	streams [media.MaxLayers]stream
	err     error
}

// stream is one layer, and its frame so far.
type stream struct {
	ssrc  uint32
	seq   uint16
	stamp media.Timestamp
	frame frame
}

func (t *tap) Opened(now units.Instant, id session.ID, terms session.Terms) {
	t.id, t.terms = id, terms
	t.Server.Opened(now, id, terms)
}

func (t *tap) Advance(now units.Instant) units.Instant {
	t.take.ask(func(layer int) { t.shell.Send(t.id, wire.AppendPLI(nil, t.streams[layer].ssrc), nil) })
	return min(t.Server.Advance(now), now.Add(poll))
}

func (t *tap) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	var p rtp.Packet
	if p.Unmarshal(datagram) == nil && p.PayloadType == t.terms.Formats[media.VP8].Media {
		t.video(&p)
	}
	t.Server.Receive(now, arrived, id, datagram)
}

func (t *tap) video(p *rtp.Packet) {
	for layer := range t.streams {
		s := &t.streams[layer]
		if s.ssrc == 0 && string(p.GetExtension(t.terms.Extensions.RID)) == strconv.Itoa(layer) {
			s.ssrc, s.seq, s.stamp = p.SSRC, p.SequenceNumber-1, media.Timestamp(p.Timestamp)
		}
		if s.ssrc != p.SSRC {
			continue
		}
		if s.seq++; s.seq != p.SequenceNumber {
			t.err = errors.New("a packet was lost on loopback; try again when this machine is less busy")
		}
		var vp8 codecs.VP8Packet
		piece, err := vp8.Unmarshal(p.Payload)
		if err != nil || len(piece) == 0 {
			return // padding
		}
		if vp8.S == 1 && vp8.PID == 0 {
			s.frame = frame{captured: media.Timestamp(p.Timestamp).Sub(s.stamp), left: time.Now(), keyframe: piece[0]&1 == 0}
		}
		if s.frame.data = append(s.frame.data, piece...); p.Marker {
			t.take.add(layer, s.frame)
		}
	}
}
