package transcode

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// Local transcodes with this machine's ffmpeg, which it starts again whenever that fails.
type Local struct {
	// Reserve is a Budget's.
	Reserve func(cores float64) bool
}

// Run implements Transcoder. It fails only with ErrNoRoom.
func (l Local) Run(ctx context.Context, job *Job) error {
	budget := Budget{Reserve: l.Reserve}
	defer budget.Release()
	var decoding sync.WaitGroup
	defer decoding.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var layers atomic.Uint32
	for first := true; ; first = false {
		granted, err := budget.Grant(job.Ladder, job.Orders())
		if err != nil {
			return err
		}
		if layers.Swap(uint32(granted)) != uint32(granted) || first {
			job.Reports.Status(Status{Granted: granted})
		}
		if first {
			decoding.Go(func() { keepDecoding(ctx, job, &layers) })
		}
		select {
		case <-job.changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func keepDecoding(ctx context.Context, job *Job, granted *atomic.Uint32) {
	src := job.Source
	ffmpeg.KeepRunning(ctx, job.Log, func() error {
		err := (&pipeline{job: job, granted: granted}).run(ctx, src)
		if err != source.ErrNoStart {
			src.Hardware = "" // which may be why it failed
		}
		return err
	})
}
