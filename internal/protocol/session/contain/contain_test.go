package contain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

func breaks() { panic("broken") }

func TestAPanicIsReportedWithItsStack(t *testing.T) {
	var told []contain.Panic
	guard := contain.Guard(func(p contain.Panic) { told = append(told, p) })
	if !guard.Try(1, func() {}) || guard.Try(2, breaks) {
		t.Error("Try must report whether its function returned")
	}
	if len(told) != 1 || told[0].Session != 2 || told[0].Value != "broken" || !strings.Contains(string(told[0].Stack), "contain_test.breaks") {
		t.Errorf("told of %+v", told)
	}
}

func TestSomePanicsAreLetThrough(t *testing.T) {
	guard := contain.Guard(func(p contain.Panic) { t.Errorf("contained %v", p.Value) })
	for rule, f := range map[string]func(){
		"by the nil Guard": func() { contain.Guard(nil).Try(1, breaks) },
		"from shared code, by every Guard": func() {
			guard.Try(1, func() {
				guard.Try(2, func() {
					defer contain.Never()
					breaks()
				})
			})
		},
	} {
		func() {
			defer func() {
				if value := fmt.Sprint(recover()); value != "broken" {
					t.Errorf("%s: got %s", rule, value)
				}
			}()
			f()
		}()
	}
}
