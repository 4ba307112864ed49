package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// terminal is one shell, at the repository's root, with a home of its own.
type terminal struct {
	*testing.T
	keys   io.Writer
	screen string // the file that has all its output
	read   int
}

func openTerminal(t *testing.T) *terminal {
	dir := t.TempDir()
	screen := testkit.Must(os.Create(filepath.Join(dir, "screen")))
	modules := strings.TrimSpace(string(testkit.Must(exec.Command("go", "env", "GOMODCACHE").Output())))
	shell := exec.Command("bash")
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = "../..", screen, screen, &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(os.Environ(), "GOPATH="+dir, "GOBIN="+filepath.Join(dir, "bin"), "GOMODCACHE="+modules, "TMPDIR="+dir, "XDG_STATE_HOME="+dir)
	tm := &terminal{T: t, keys: testkit.Must(shell.StdinPipe()), screen: screen.Name()}
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		shell.Wait()
		if screen.Close(); t.Failed() {
			t.Logf("%s", testkit.Must(os.ReadFile(tm.screen)))
		}
	})
	return tm
}

var untilTutorial = testkit.Poll{Every: 100 * time.Millisecond, Patience: 5 * time.Minute}.Until // a step builds the program

// await returns the groups of the next output that matches.
func (tm *terminal) await(pattern string) (groups []string) {
	tm.Helper()
	untilTutorial(tm.T, pattern, func() bool {
		rest := string(testkit.Must(os.ReadFile(tm.screen))[tm.read:])
		if groups = regexp.MustCompile(pattern).FindStringSubmatch(rest); groups != nil {
			tm.read += strings.Index(rest, groups[0]) + len(groups[0])
		}
		return groups != nil
	})
	return groups[1:]
}

// enter types some lines, and returns what they printed.
func (tm *terminal) enter(lines string) string {
	tm.Helper()
	fmt.Fprintf(tm.keys, "%s\necho \"[status $?]\"\n", lines)
	printed := tm.await(`(?s)(.*?)\[status (\d+)\]`)
	if printed[1] != "0" {
		tm.Fatalf("%s ended with status %s", lines, printed[1])
	}
	return printed[0]
}

// awaitPicture returns the number of a relay, of some, from which `watch` next has frames.
func (tm *terminal) awaitPicture(relays string) string {
	tm.Helper()
	return tm.await(`:\d\d  \d +[1-9]\d* .* http://localhost:808([` + relays + `]) `)[0]
}

func getFromTutorial(url, bearer string, into any) bool {
	request := testkit.Must(http.NewRequest("GET", url, nil))
	request.Header.Set("Authorization", "Bearer "+bearer)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK && (into == nil || json.NewDecoder(answer.Body).Decode(into) == nil)
}

// stepsOf returns the shell commands of a page of docs/start, which listen on those ports.
func stepsOf(t *testing.T, page string, count int, ports ...string) (steps []string) {
	for _, port := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:"+port)
		if err != nil {
			t.Skip("the tutorial's ports are in use: ", err)
		}
		listener.Close()
	}
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(testkit.Must(os.ReadFile("../../docs/start/"+page))), -1) {
		steps = append(steps, block[1])
	}
	if len(steps) != count {
		t.Fatalf("%s has %d steps, and this test types %d", page, len(steps), count)
	}
	return steps
}

// enterForPages types a step that prints the inspector's page and the operator's. Each has its address at 1, and its token at 2.
func (tm *terminal) enterForPages(step string) [][]string {
	tm.Helper()
	pages := regexp.MustCompile(`(http://\S+)#token=(\S+)`).FindAllStringSubmatch(tm.enter(step), -1)
	if len(pages) != 2 {
		tm.Fatalf("its pages are %v", pages)
	}
	return pages
}

func TestTheFirstPictureWorksAsWritten(t *testing.T) {
	steps := stepsOf(t, "first-picture.md", 6, "8080", "8189")
	tm := openTerminal(t)
	for _, step := range steps[:3] {
		tm.enter(step)
	}
	// A reader takes some seconds to type the next step, in which the camera starts.
	tm.enter("until grep -q 'pictures are sent' camera.log; do sleep 0.1; done")
	if figures := tm.enter(steps[3]); !regexp.MustCompile(`:\d\d  \d +[1-9]\d* .* LIVE `).MatchString(figures) {
		t.Error("watch had no live picture")
	}
	pages := tm.enterForPages(steps[4])
	if !getFromTutorial(pages[0][1], "", nil) || !getFromTutorial(pages[1][1], "", nil) || !getFromTutorial(pages[0][1]+"api/cameras", pages[0][2], nil) {
		t.Error("a page is not served, or the inspector's token is refused")
	}
	var view overview.Cluster
	if !getFromTutorial(pages[0][1]+"api/cluster", pages[1][2], &view) || len(view.Cameras) != 1 {
		t.Errorf("the operator is shown the cameras %v", view.Cameras)
	}
	tm.enter(steps[5] + "wait")
}

func TestTheTutorialWorksAsWritten(t *testing.T) {
	steps := stepsOf(t, "tutorial.md", 9, "8081", "8082", "8083", "1935", "9101")
	tm := openTerminal(t)
	for _, step := range steps[:4] {
		tm.enter(step)
	}
	pages := tm.enterForPages(steps[4])
	// shown waits until a relay shows the operator which ones are ready, and returns the number of the camera's.
	shown := func(by string, ready int) (home string) {
		t.Helper()
		untilTutorial(t, fmt.Sprintf("relay %s shows %d that are ready", by, ready), func() bool {
			var view overview.Cluster
			if !getFromTutorial("http://localhost:808"+by+"/api/cluster", pages[1][2], &view) || len(view.Relays) != 3 || len(view.Cameras) != 1 {
				return false
			}
			home = strings.TrimPrefix(string(view.Cameras[0].Relay), "http://localhost:808")
			return home != "" && len(slices.DeleteFunc(view.Relays, func(r overview.Relay) bool { return !r.Ready })) == ready
		})
		return home
	}
	shown("2", 3)
	var list struct {
		PlainHTTP bool `json:"plain_http"` // without which the pages would die with their relay
	}
	if !getFromTutorial(pages[0][1], "", nil) || !getFromTutorial(pages[1][1], "", nil) || !getFromTutorial(pages[0][1]+"api/cameras", pages[0][2], &list) || !list.PlainHTTP {
		t.Error("a page is not served, or may not go to another relay")
	}

	killed := tm.awaitPicture("123")
	tm.enter(strings.ReplaceAll(steps[5], "relay-1", "relay-"+killed))
	survivor := tm.awaitPicture(strings.Replace("123", killed, "", 1))
	shown(survivor, 2)
	tm.enter("relay " + killed)

	upgraded := shown(survivor, 3)
	tm.enter(strings.NewReplacer("relay-2", "relay-"+upgraded, "relay 2", "relay "+upgraded).Replace(steps[6]))
	shown(upgraded, 3)
	tm.awaitPicture("123")

	if said := tm.enter(steps[7]); !strings.Contains(said, "recorded   h264 1280x720") || strings.Contains(said, "HOLE") {
		t.Error("the pilot's video is not listed as recorded with no hole")
	}
	tm.enter("ffmpeg -nostdin -v error -xerror -i takeoff.mp4 -f null -")

	tm.enter(steps[8] + "wait")
}
