package main

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// difference describes the first value of the JSON document was that is does not have,
// or returns "". Keys that only is has are new figures, and no difference.
func difference(path string, was, is any) string {
	switch was := was.(type) {
	case map[string]any:
		if is, ok := is.(map[string]any); ok {
			for _, key := range slices.Sorted(maps.Keys(was)) {
				if d := difference(path+"."+key, was[key], is[key]); d != "" {
					return d
				}
			}
			return ""
		}
	case []any:
		is, _ := is.([]any)
		if len(is) != len(was) {
			return fmt.Sprintf("%s had %d entries, and has %d", path, len(was), len(is))
		}
		for i := range was {
			if d := difference(fmt.Sprintf("%s[%d]", path, i), was[i], is[i]); d != "" {
				return d
			}
		}
		return ""
	}
	if reflect.DeepEqual(was, is) {
		return ""
	}
	return fmt.Sprintf("%s was %v, and is %v", path, was, is)
}
