package camera

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestNoPartOfASecretIsLogged(t *testing.T) {
	for _, name := range []string{
		"rtsp://admin:my hunter2@gimbal/main",
		"srt://dock:9000?passphrase=abcdefgh@hunter2",
		"rtmp://dock/live/key@hunter2",
		"rtmp://dock/live/key hunter2",
		"rtmp://dock/live/hunter2 !$!",
		"rtsp://admin:hunter2 !$!@gimbal/main",
		"rtsp://admin:hunter2/x@gimbal/main",
		"rtsp://hunter2:12#x@gimbal/main",
		"rtsp://admin:x@hunter2?y@gimbal/main",
		"http://admin:hunter2",
		"rtsp://admin:%68unter2@gimbal/main",
		"admin:hunter2@gimbal/main",
	} {
		src := source.Source{Name: name}
		refusal := src.Check()
		said := []string{}
		if refusal != nil {
			said = append(said, refusal.Error())
		}
		if src.Remote() {
			said = append(said, src.LogValue().String())
			for _, words := range []string{name + ": Input/output error", "Server error: no stream 'hunter2'", "lookup HUNTER2: no such host", "too long: hunte"} {
				said = append(said, src.Discreet(errors.New(words)).Error())
			}
		}
		if all := strings.Join(said, "\n"); strings.Contains(strings.ToLower(all), "unte") || strings.Contains(all, "!") {
			t.Errorf("%s: logged as %q", name, all)
		}
	}
}

func TestWhatIsNoSecretIsStillLogged(t *testing.T) {
	src := source.Source{Name: "srt://dock:9000?passphrase=hunter2"}
	if got := src.Discreet(errors.New("Incorrect passphrase; " + src.Name + ": refused")).Error(); got != "Incorrect passphrase; srt://dock:9000 refused" {
		t.Error(got)
	}
}

// lines is a log that drops what nobody is waiting for.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestFFmpegsOwnWordsHoldNoSecret(t *testing.T) {
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	go http.Serve(server, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "no video") }))
	log := make(lines, 1)
	src := source.Source{Name: "http://admin:my hunter2@" + server.Addr().String() + "/live?key=a@hunter2"}
	agent := testkit.Must(New(Config{Source: src, Log: slog.New(slog.NewTextHandler(log, nil))}))
	background(t, func(ctx context.Context) { agent.Run(ctx, func(client.Frame) {}) })
	if line := <-log; strings.Contains(line, "hunter2") || !strings.Contains(line, "ffmpeg: ") {
		t.Error(line)
	}
}

func TestARedirectsSecretsAreNotLoggedEither(t *testing.T) {
	camera := freeAddress()
	serveRTSP(t, camera, &ipCamera{})
	for _, to := range []string{"rtsp://" + camera + "/main?key=my hunter2", "rtsp://hunter2:99999/x@" + camera + "/main"} {
		front := freeAddress()
		redirect(t, front, to)
		src := source.Source{Name: "rtsp://" + front + "/door"}
		if _, err := open(t.Context(), src); err == nil || strings.Contains(src.Discreet(err).Error(), "hunter2") || strings.Contains(err.Error(), "99999") {
			t.Errorf("%s: got %v", to, err)
		}
	}
}
