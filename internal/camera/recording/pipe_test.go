package recording

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
)

func TestAPipeIsWaitedForOnlyWhileItIsRead(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	if Start(writer).pipe == nil {
		t.Error("a pipe is taken for a disk")
	}
	for pause, want := range map[time.Duration]error{8 * time.Second: nil, time.Minute: ErrStalled} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			r := &Recorder{frames: make(chan client.Frame), done: make(chan struct{}), pipe: &pipe{out: writer}}
			go func() {
				defer close(r.done)
				r.pipe.Write(make([]byte, 1<<20))
				writer.Close()
			}()
			go func() {
				for err := error(nil); err == nil; _, err = reader.Read(make([]byte, 16<<10)) {
					time.Sleep(pause)
				}
			}()
			if _, err := r.Close(); err != want {
				t.Errorf("with a read every %v, it gave %v", pause, err)
			}
			reader.Close()
			time.Sleep(2 * pause)
		})
	}
}

func TestAStalledReaderIsWaitedForAMinuteUnlessASignalComes(t *testing.T) {
	for _, tc := range []struct {
		stall, signal, ends time.Duration
		want                error
	}{
		{50 * time.Second, time.Hour, 50 * time.Second, nil},
		{time.Hour, time.Hour, time.Minute, ErrStalled},
		{time.Hour, 0, 10 * time.Second, ErrStalled},
		{time.Hour, 20 * time.Second, 20 * time.Second, ErrStalled},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, start := &Recorder{frames: make(chan client.Frame), done: make(chan struct{}), pipe: new(pipe)}, time.Now()
			defer time.AfterFunc(tc.stall, func() { close(r.done) }).Stop()
			r.LingerWhile(func() bool { return time.Since(start) < tc.signal })
			if _, err := r.Close(); err != tc.want || time.Since(start) != tc.ends {
				t.Errorf("with a stall of %v and a signal at %v, it gave %v after %v", tc.stall, tc.signal, err, time.Since(start))
			}
		})
	}
}
