package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/lab/encoder"
)

// small layers have Chromium's sizes, and every picture.
const small = "180p:300kbps,360p:1.2Mbps,720p:3.5Mbps"

// throughAgent runs ffmpeg as steadycast camera does, with other options unless they are nil.
func throughAgent(codec client.Codec, layers string, options func(units.Bitrate) string) publisher {
	return func(ctx context.Context, video string, t *take) error {
		var ladder encode.Ladder
		if err := ladder.UnmarshalText([]byte(layers)); err != nil {
			return err
		}
		agent, err := camera.New(camera.Config{Source: source.Source{Name: video}, Codec: codec, Ladder: ladder, Options: options, Log: slog.Default()})
		if err != nil {
			return err
		}
		for n, layer := range ladder {
			t.layers[n].leaves = layer.Stride(sceneWidth, sceneHeight, encoder.FPS) - 1
		}
		if codec == client.H264 {
			t.fourCC = "H264"
		}
		go func() {
			for ; ctx.Err() == nil; time.Sleep(poll) {
				t.ask(agent.RequestKeyframe)
			}
		}()
		agent.Run(ctx, func(f client.Frame) {
			t.add(f.Layer, frame{f.Captured.Sub(t.start), time.Now(), f.Keyframe, f.Data})
		})
		return nil
	}
}
