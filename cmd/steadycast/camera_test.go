package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestACommandLineThatIsRefusedIsNotQuotedWithItsPassword(t *testing.T) {
	for line, want := range map[string]string{
		"camera --name a rtsp://admin:my hunter2@gimbal/main":   "in quotes",
		"camera --name a rtsp://admin:my hunter2 x@gimbal/main": "in quotes",
		"camera --name a test rtmp://dock/live/hunter2":         "one source",
		"camera --name a --source-delay rtmp://dock/hunter2":    "a value for each flag",
		"camera --name a --lisen rtmp://dock/live/hunter2":      "--lisen",
	} {
		args := strings.Fields(line)
		_, err := kong.Must(&commands{}, kong.Vars{"version": ""}).Parse(args)
		if got := withoutSource(args, err).Error(); strings.Contains(got, "hunter2") || !strings.Contains(got, want) {
			t.Errorf("%s: got %q", line, got)
		}
	}
}
