package signin

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestEveryNameInTheFileOfGroupsIsTheTextThatWasWritten(t *testing.T) {
	for _, name := range []string{"0012", "007", "0x1F", "0o17", "0b1", "1e3", "1_000", "-0", "True", "FALSE", "null", "99999999999999999999999"} {
		for _, form := range []string{"N: {watch: [a, N], share: true}", "N:\n  share: &yes true\n  watch:\n    - a\n    - &n N # it\n", "---\n---\nN: {<<: {share: true}, watch: [a, !!str N]}"} {
			text := strings.ReplaceAll(form, "N", name)
			if groups, err := ParseGroups([]byte(text)); err != nil || !slices.Equal(groups[name].Watch, []string{"a", name}) || !groups[name].Share {
				t.Errorf("%q is read as %+v, %v", text, groups, err)
			}
		}
	}
}

func TestEveryDocumentOfTheFileOfGroupsCounts(t *testing.T) {
	groups, err := ParseGroups([]byte("# ours\n%YAML 1.2\n---\n1.10: &o {operate: true}\nb: *o\n---\nc: {operate: true}\n"))
	if names := slices.Sorted(maps.Keys(groups)); err != nil || !slices.Equal(names, []string{"1.10", "b", "c"}) {
		t.Errorf("it has %q, %v", names, err)
	}
	if _, err := ParseGroups([]byte("a: {operate: true}\n---\na: {watch: [b]}\n")); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("a group in both: %v", err)
	}
}
