package archiver

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// mergeByTheGuide runs the commands that docs/guides/recording-storage.md gives.
func (r *rig) mergeByTheGuide(from string) {
	guide := string(testkit.Must(os.ReadFile("../../../docs/guides/recording-storage.md")))
	row := regexp.MustCompile(`\| Restore or merge one \|.*`).FindString(guide)
	for _, command := range regexp.MustCompile("rsync [^`]*").FindAllString(row, -1) {
		command = strings.NewReplacer("BACKUP", `"$1"`, "DIR", `"$2"`).Replace(command)
		if said, err := exec.Command("sh", "-c", command, "sh", from, r.Dir).CombinedOutput(); err != nil {
			r.Fatalf("%s: %v: %s", command, err, said)
		}
	}
}

func TestASecondMergeBringsTheRestOfAnUnfinishedPiece(t *testing.T) {
	t.Parallel()
	card, office, early := newRig(t), newRig(t), newRig(t)
	card.send(plain().units[:230], func(i int, _ *unit) bool {
		if i == 55 {
			office.mergeByTheGuide(card.Dir)
			early.mergeByTheGuide(card.Dir)
		}
		return true
	})
	card.close()
	office.mergeByTheGuide(card.Dir)
	office.mergeByTheGuide(early.Dir)
	if got, want := told(t, office.store(), 0, 20*second), told(t, card.store(), 0, 20*second); got != want || got == told(t, early.store(), 0, 20*second) {
		t.Errorf("the office has %s, and the card %s", got, want)
	}
}
