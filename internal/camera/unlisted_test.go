package camera

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// serveFTP returns the address of a server that gives a file to whoever has the password.
func serveFTP(t *testing.T, password string, file []byte) string {
	control, data := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { control.Close(); data.Close() })
	answers := map[string]string{
		"USER": "331 go on", "PASS": "530 wrong", "PASS " + password: "230 in", "TYPE": "200 set", "PWD": `257 "/"`, "RETR": "150 here",
		"EPSV": fmt.Sprintf("229 (|||%d|)", data.Addr().(*net.TCPAddr).Port),
	}
	go func() {
		for conn, err := control.Accept(); err == nil; conn, err = control.Accept() {
			fmt.Fprint(conn, "220 ready\r\n")
			for lines := bufio.NewScanner(conn); lines.Scan(); {
				command, _, _ := strings.Cut(lines.Text(), " ")
				fmt.Fprint(conn, cmp.Or(answers[lines.Text()], answers[command], "500 unknown"), "\r\n")
				if command != "RETR" {
					continue
				}
				if download, err := data.Accept(); err == nil {
					download.Write(file)
					download.Close()
				}
			}
			conn.Close()
		}
	}()
	return control.Addr().String()
}

func TestAURLThatOnlyFFmpegReadsIsInNeitherItsArgumentsNorTheLog(t *testing.T) {
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=3 -c:v libx264 -preset ultrafast -output_ts_offset 1000 -f mpegts -")...).Output())
	server := serveFTP(t, "hunter2's", video)
	src := source.Source{Name: "ftp://ada:hunter2's@" + server + "/hunter2 flight.ts", Delay: time.Millisecond}
	readsUnseen(t, src)
	d := testkit.Must(open(t.Context(), src))
	if p := testkit.Must(d.Next()); p.Stamp < 1000*time.Second {
		t.Errorf("the first timestamp became %v, which would hide a backlog from the last connection", p.Stamp)
	}
	d.End(nil)

	_, err := open(t.Context(), source.Source{Name: "ftp://ada:hunter2@" + server + "/hunter2.ts", Delay: time.Millisecond})
	if err == nil || strings.Contains(err.Error(), "unter2") {
		t.Errorf("a wrong password gave %v", err)
	}
	if err := (source.Source{Name: "ftp://" + server + "/a\nfile other", Delay: time.Millisecond}).Check(); err == nil {
		t.Error("a URL may add a line to the list")
	}
}

func TestARecordedURLIsReadWithItsPasswordWhichNoErrorShows(t *testing.T) {
	t.Parallel()
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=3 -c:v libx264 -preset ultrafast -f mpegts -")...).Output())
	for password, right := range map[string]bool{"hunter2's": true, "hunter2": false} {
		src := source.Source{Name: "ftp://ada:" + password + "@" + serveFTP(t, "hunter2's", video) + "/hunter2, [flight].ts", Delay: time.Millisecond}
		d, err := decodersOf(t.Context(), src, source.Options{Recorder: new(tally)}).Open(t.Context())
		if err == nil {
			d.End(nil)
		}
		if (err == nil) != right || !right && (strings.Contains(err.Error(), "unter2") || !strings.Contains(err.Error(), "authentication failed")) {
			t.Errorf("%s gave %v", password, err)
		}
	}
}
