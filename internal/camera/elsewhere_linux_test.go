package camera

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestOffLinuxAnotherUserCannotSpeakToARISTSource(t *testing.T) {
	offLinux(t, "tap/owner tap/lend", "./tap", "(TestAnotherUserOfTheMachineCannotSpeakToARISTSource|TestAPortIsKnownByItsUser|TestALentPortIsSentNothingUntilOurOwnUserHasIt)")
}

func TestOffLinuxAPipeEndsWithItsWriter(t *testing.T) {
	if testkit.KnownBug(t, `it has lost its writer, and is still waited on`) {
		return
	}
	offLinux(t, "source/ended ffmpeg/asleep", ".", "TestAPipeWithNoNameEndsWithItsWriter")
}

func TestOffLinuxANamedPipeWithAHeaderOutlivesASilence(t *testing.T) {
	offLinux(t, "source/ended ffmpeg/asleep", ".", "TestANamedPipeWithAHeaderIsGivenUpOnlyOnceItIsReplaced")
}

func TestOffLinuxThinBareH265IsShownFromItsNextKeyframe(t *testing.T) {
	offLinux(t, "source/ended ffmpeg/asleep", ".", "TestThinBareH265ThatIsJoinedMidwayIsShownFromItsNextKeyframe")
}

func TestOffLinuxAPipeOfFLVIsShownAfterItsEncoderHasChangedItsSettings(t *testing.T) {
	offLinux(t, "source/ended ffmpeg/asleep", ".", "TestAPipeOfFLVIsShownAfterItsEncoderHasChangedItsSettings")
}

func TestOffLinuxADeadDecoderOfAPipeCostsTheRecordingNothing(t *testing.T) {
	offLinux(t, "source/ended ffmpeg/asleep", ".", "(TestADeadDecoderOfAPipeWithNoTimestampsCostsTheRecordingNothing|TestAPipeOfH264LosesNothingWithItsDecoder)")
}

func TestAPipeWithNoNameEndsWithItsWriter(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	src := source.Source{Name: fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), reader.Fd())}
	if src.Ended() {
		t.Fatal("it is given up, though it has a writer")
	}
	writer.Close()
	// A child that another test is starting holds a copy of the writer for a moment.
	for deadline := time.Now().Add(5 * time.Second); !src.Ended(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it has lost its writer, and is still waited on")
		}
	}
}

// offLinux runs a test of a package with each NAME_other.go, which other systems build, in the place of NAME_linux.go.
func offLinux(t *testing.T, names, pkg, test string) {
	dir, twins := t.TempDir(), map[string]string{}
	write := func(name string, text []byte) string {
		path := filepath.Join(dir, filepath.Base(name))
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for name := range strings.FieldsSeq(names) {
		twin := testkit.Must(os.ReadFile(name + "_other.go"))
		twins[name+"_linux.go"] = write(name, bytes.TrimPrefix(twin, []byte("//go:build !linux\n")))
	}
	overlay := write("overlay.json", testkit.Must(json.Marshal(map[string]any{"Replace": twins})))
	command := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-vet=off", "-overlay="+overlay, "-run=^"+test+"$", pkg)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
