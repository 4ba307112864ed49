package ingest

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAShortStreamThatFollowsAContainerIsHandedOnWhole(t *testing.T) {
	t.Parallel()
	film := func(how string) []byte {
		return testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i color=s=160x96 -frames:v 12 -c:v libx264 "+how+" -")...).Output())
	}
	first := film("-f mpegts")
	for how, then := range map[string][]byte{"-f h264": nil, "-f matroska": first, "-c:v flv -f flv": nil} {
		short := film(how)
		s := testkit.Must(OpenPipe(t.Context(), Config{}, io.NopCloser(io.MultiReader(bytes.NewReader(first), bytes.NewReader(short), bytes.NewReader(then)))))
		var err error
		for err == nil {
			_, err = s.Read()
		}
		var other OtherFormat
		if !errors.As(err, &other) {
			t.Errorf("%s: its %d bytes end with %v", how, len(short), err)
		} else if got, _ := io.ReadAll(other); !bytes.Equal(got, append(short, then...)) {
			t.Errorf("%s: %d bytes are handed on, of %d", how, len(got), len(short)+len(then))
		}
	}
}
