package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

type cameraCommand struct {
	Source string      `arg:"" optional:"" help:"An rtsp://, rtmp:// or srt:// URL, a device such as /dev/video0, a file to loop, or the word test. Give one with a password or a key as $$STEADYCAST_SOURCE instead."`
	Name   string      `required:"" help:"The name to publish it under."`
	Access access      `embed:""`
	Modems pathFlags   `embed:"" group:"Two modems:"`
	Keep   recordFlags `embed:"" group:"Recording:"`

	// Listen serves a camera that can only push; there is no measured gain. It is off because it opens a port,
	// and most sources are dialled. Turn it on for a drone's RTMP or SRT. See journal/decisions/cameras/camera-agent.md.
	Listen bool `help:"Wait for the camera to push to SOURCE, as drones do."`
	// Open serves a camera that can send no key; there is no measured gain. It is off because whoever reaches the port is
	// then shown as this camera. Turn it on where only the camera can. See journal/decisions/cameras/the-cameras-side-trusts-nobody.md.
	Open              bool              `help:"Listen to other machines with no secret. Anybody who can reach the port can then be shown as this camera."`
	SourceFingerprint []tap.Fingerprint `placeholder:"SHA256" help:"Take only this certificate from an rtsps://, rtmps:// or https:// source, whoever has signed it. A refusal prints the value."`
	Codec             string            `default:"vp8" enum:"vp8,h264" help:"vp8, which every browser plays, or h264."`
	Encoding          layering          `embed:""`
	// Telemetry says where a camera was whose stream has no KLV; there is no measured gain. It is off because it opens a port.
	// Give it where a program beside the agent knows that, as a crawler's cable reel does. See journal/decisions/telemetry/telemetry.md.
	Telemetry string `placeholder:"URL" env:"STEADYCAST_TELEMETRY" help:"Listen there, as at http://127.0.0.1:8090, for JSON such as a position. It travels with the pictures, as the source's KLV does."`
	// SourceDelay counts a delay that nothing in the stream reveals, so that late pictures are not called live. The
	// gain is the figure given, and was not measured apart. It is off because only the operator can know that. Give it
	// behind a radio link or a forwarder. See journal/decisions/cameras/source-age.md.
	SourceDelay time.Duration `placeholder:"TIME" help:"How old pictures are when they reach this machine. It counts toward the 400 ms."`
	// SourceClock reveals a backlog before the source, even one that was always there. With it, a source that fell 2 s
	// behind showed no frame over 219 ms old; that case was not measured without it. It is off because a clock that is
	// 3 s slow looks like a backlog of 3 s, and would leave a healthy camera dark. Turn it on where NTP keeps both
	// clocks. See journal/decisions/cameras/source-age.md and journal/bugs/cameras/bug-18-sender-reports.md.
	SourceClock bool `help:"The clock of an RTSP, HLS or MJPEG source is synchronised with this machine's: date its pictures by it."`
	// SourceRecorded gives a picture to a recording whose stream names its encoder's lookahead: 492 ms at x264's
	// veryfast, and 1,158 ms at medium. It is off because a live encoder's lookahead is real delay, which then passes
	// for fresh: 1.2 s did as 40 ms. Turn it on only for a file that is pushed with -c copy. See journal/decisions/cameras/source-age.md
	// and journal/bugs/cameras/bug-19-delay-known-and-not-counted.md.
	SourceRecorded bool `help:"The source plays a recording as it is: do not count what its encoder held back when that was made."`
	// SourceLossless gives a picture to a bare stream in datagrams. It is off because a lost datagram can then garble
	// pictures unnoticed: 2 of 20 did in H.264, and every cut that was tried in H.265. Turn it on only for a sender that
	// cannot use MPEG-TS, on a link that loses nothing. See journal/bugs/cameras/a-picture-that-lost-a-part.md. It also gives a picture to VP8,
	// VP9 and AV1, in which a loss before a media server is never noticed. Turn it on for those if they come straight from their encoder.
	// And it spares an encoder that skips one picture in seven from being dark for 19% of the time: journal/decisions/cameras/withholding-after-any-gap.md.
	SourceLossless bool `help:"Nothing is lost unseen on the source's way here: show VP8, VP9, AV1, a bare stream over UDP, SRT or RIST, and what follows a skipped picture, though a loss could garble it unnoticed."`
	// SourceUnchecked gives a picture to an encoder that breaks its standard in a way that ffmpeg forgives, and spares the check's CPU.
	// It is off because a picture that lost a part can then be shown. Turn it on only if the log keeps saying that a picture lacks
	// a part, on a link that loses nothing. See journal/decisions/cameras/reading-a-picture-to-its-end.md.
	SourceUnchecked bool `help:"Do not check that each picture is well formed, though one that lost a part could then be shown."`
	// SourceClients settles whether a silent connection that is recorded keeps its camera from serving another. A camera that serves
	// one looks like a forwarder whose far link is out, so there is no default. See journal/decisions/cameras/how-many-clients-a-camera-serves.md.
	SourceClients string `enum:",1,many" default:"" placeholder:"1|many" help:"How many clients a pulled camera serves at once. With 1, a silent connection soon makes way for a new call. With many, it is kept for what a forwarder may have queued."`
}

const sourceVariable = "STEADYCAST_SOURCE"

func (c *cameraCommand) Run(ctx context.Context) error {
	log, done := openLog("text", slog.LevelInfo)
	defer done()
	c.Access.paths = c.Modems.paths()
	codec := codecs[c.Codec]
	name := cmp.Or(conceal(c.Source, source.Source{Name: c.Source}.LogValue().String()), os.Getenv(sourceVariable))
	if name == "" {
		return badInput(errors.New("a camera needs a source, as its argument or in " + sourceVariable + " (see steadycast camera --help)"))
	}
	os.Unsetenv(sourceVariable) // ffmpeg has no need of it
	source, err := camera.New(camera.Config{
		Source: source.Source{
			Name: name, Listen: c.Listen, Open: c.Open, Pins: c.SourceFingerprint,
			Delay: c.SourceDelay, Synchronised: c.SourceClock, Recorded: c.SourceRecorded, Lossless: c.SourceLossless, Unchecked: c.SourceUnchecked,
			Clients: source.Clients(c.SourceClients),
		},
		Codec: codec, Ladder: c.Encoding.Layers, Log: log,
	})
	if err != nil {
		return badInput(err)
	}
	if c.Telemetry != "" {
		at, err := source.Telemetry.Listen(ctx, c.Telemetry, c.Open)
		if err != nil {
			return badInput(fmt.Errorf("--telemetry: %w", err))
		}
		log.Info("waiting for telemetry to be posted", "to", at)
	}
	history := source.History()
	source.Observers = append(source.Observers, history)
	if err := c.Access.check(); err != nil && !c.Keep.outlives(err) {
		return badInput(err)
	}
	live := c.publication(log, source, client.PublishConfig{
		Camera: c.Name, Basis: source.Source.Basis(), Codec: codec, Layers: len(source.Ladder), Bitrates: source.Ladder.Bitrates(),
		Unwatched: c.Encoding.unwatched(client.SendBase), OnKeyframeRequest: source.RequestKeyframe, Still: history.Still,
		Adaptive: encode.Trims(codec),
	})
	recorder, err := c.Keep.start(c.Name, source, live.Publisher)
	if err != nil {
		return badInput(err)
	}
	live.Persistent, source.Explain, source.Deadline = recorder != nil, live.Explain, live.Deadline
	source.Connected, source.Bitrate, source.Thin = live.Connected, live.Bitrate, live.Thin
	source.Wanted = func(layer int) bool { return live.Wanted(layer) || history.Wants(layer) }

	ctx, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		defer stop()
		ended <- source.Run(ctx, func(f client.Frame) {
			history.Frame(f)
			live.Write(f)
		})
	}()
	err = live.Run(ctx, log, func(p *client.Publisher) error { return c.Access.stopped(reportCamera(ctx, log, source, p)) })
	stop()
	if err = cmp.Or(err, <-ended); recorder != nil {
		err = errors.Join(err, recorder.Close())
	}
	return err
}

// publication returns one that stops claiming to know the time of capture, if the source's clock proves wrong.
func (c *cameraCommand) publication(log *slog.Logger, source *camera.Camera, config client.PublishConfig) *camera.Publication {
	var disproved atomic.Bool
	live := &camera.Publication{Start: func(ctx context.Context) (*client.Publisher, error) {
		if disproved.Load() {
			config.Basis = client.Arrival
		}
		return c.Access.publishing(log, config)(ctx)
	}}
	if config.Basis == client.Capture {
		source.WrongClock = func() {
			disproved.Store(true)
			live.Restart()
		}
	}
	return live
}

// withoutSource returns a complaint about the command line, unless it quotes what may be
// part of a source's URL: a second one, or what the shell cut off at a space in a password.
func withoutSource(args []string, complaint error) error {
	if args[0] != "camera" {
		return complaint
	}
	for _, arg := range args[1:] {
		if !strings.HasPrefix(arg, "--") && strings.HasPrefix(complaint.Error(), "unexpected argument "+arg) ||
			strings.Contains(complaint.Error(), arg) && (strings.Contains(arg, "://") || strings.Contains(arg, "@")) {
			return errors.New("a camera takes one source, and a value for each flag that needs one; put a URL in quotes if it has a space")
		}
	}
	return complaint
}

// reportCamera logs each change in the connection, and the figures now and
// then, until it is time to stop.
func reportCamera(ctx context.Context, log *slog.Logger, source *camera.Camera, publisher *client.Publisher) error {
	const every = 10 * time.Second
	var last client.PublisherStats
	var uplink uplinkLog
	for often, seldom := time.Tick(time.Second), time.Tick(every); ; {
		select {
		case <-often:
			uplink.review(log, time.Now(), publisher.Delay())
			now := publisher.Stats()
			if now.Displaced && !last.Displaced {
				log.Warn("displaced: a publisher that began later or has a higher rank has this camera's name, and viewers see that one; stop it, or give this one another --name")
			} else if last.Displaced && !now.Displaced && now.Relay != "" {
				log.Info("the other publisher has gone, and viewers see this camera again")
			}
			switch last.Displaced = now.Displaced; {
			case now == last:
			case now.Relay == "":
				last = now
				log.Warn("not connected", "why", cmp.Or(now.Problem, "no relay has answered yet"))
			case now.Relay != last.Relay || now.Standby != last.Standby:
				last = now
				log.Info("connected", "relay", now.Relay, "standby", now.Standby)
			}
		case <-seldom:
			if s := source.TakeStats(); s != (encode.Stats{}) {
				fps := slices.Max(s.Frames[:]) / int(every.Seconds())
				layers := len(slices.DeleteFunc(s.Frames[:], func(n int) bool { return n == 0 }))
				log.Info("encoding", "fps", fps, "layers", layers, "skipped", s.Skipped, "delay", s.Delay.Round(time.Millisecond))
			}
		case <-publisher.Done():
			return publisher.Err()
		case <-ctx.Done():
			return nil
		}
	}
}
