package main

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/scenario"
)

func TestFilesReadAlikeHoweverTheyWereSaved(t *testing.T) {
	signer := token.NewSigner()
	bearer := testkit.Must(signer.Sign("ada", token.Everything, time.Now().Add(time.Hour)))
	const plan = "# Zürich\nname: zürich\nduration: 1m\ncameras: [{name: cam, count: 1}]\n"
	for name, saved := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8, "UTF-8 with a mark": unicode.UTF8BOM,
		"UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
			t.Run(name+lineEnd, func(t *testing.T) {
				save := func(parts ...string) string {
					var joined string
					for _, part := range parts {
						joined += testkit.Must(saved.NewEncoder().String(strings.ReplaceAll(part, "\n", lineEnd)))
					}
					file := filepath.Join(t.TempDir(), "saved")
					if err := os.WriteFile(file, []byte(joined), 0o600); err != nil {
						t.Fatal(err)
					}
					return file
				}
				var c commands
				keys := save(string(token.NewSigner().PublicPEM()), string(signer.PublicPEM()))
				testkit.Must(newParser(&c).Parse([]string{"relay", "--config", save("keys: " + keys + "\n# any port\nlisten: 127.0.0.1:0\nudp: 127.0.0.1:0\n")}))
				relay := testkit.Must(server.Start(c.Relay.Config))
				defer relay.Close()
				read := testkit.Must(access{TokenFile: save(bearer + "\n")}.token())
				if _, err := client.Cameras(t.Context(), string(relay.Addrs().URL), read); err != nil && !errors.Is(err, client.ErrIncomplete) {
					t.Error(err) // a relay that has just started calls its list incomplete, but gives one only for a good token
				}
				file := save(plan)
				if got, err := scenario.Load(file, scenario.Options{}); !reflect.DeepEqual(got, testkit.Must(scenario.Parse(file, []byte(plan), scenario.Options{}))) {
					t.Errorf("the scenario is %+v, %v", got, err)
				}
			})
		}
	}
}

func TestANumberWithALeadingZeroIsDecimal(t *testing.T) {
	file := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(file, []byte("capacity: 0600\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("STEADYCAST_LOOPS", "08")
	var relay, sign commands
	testkit.Must(newParser(&relay).Parse([]string{"relay", "--config", file}))
	testkit.Must(newParser(&sign).Parse([]string{"token", "--sessions", "010"}))
	if got := [...]int{relay.Relay.Capacity, relay.Relay.Loops, sign.Token.Sign.Sessions}; got != [...]int{600, 8, 10} {
		t.Errorf("0600, 08 and 010 were read as %v", got)
	}
}

func TestASecondSpanOfRecordingsIsRefusedAndNotDropped(t *testing.T) {
	for spans, refused := range map[int]bool{1: false, 2: true} {
		var sign commands
		testkit.Must(newParser(&sign).Parse(append([]string{"token", "--watch", "mast"}, slices.Repeat([]string{"--recordings", "48h"}, spans)...)))
		if span, err := sign.Token.Sign.recordings(); (err != nil) != refused || (span == nil) != refused {
			t.Errorf("%d spans gave %v and %v", spans, span, err)
		}
	}
}
