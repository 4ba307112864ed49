package main

import (
	"strings"
	"testing"
)

func TestPathsThatCannotBeMeantAreRefused(t *testing.T) {
	for want, flags := range map[string]pathFlags{
		"given twice":                  {Path: []string{"wwan0"}, MeteredPath: []string{"wwan0"}},
		"name one that is not metered": {MeteredPath: []string{"wwan0"}},
		"give up to 4":                 {Path: strings.Fields("a b c d e")},
		`"10.0.0.2:80" is neither`:     {Path: []string{"10.0.0.2:80"}},
		`"10.0.0.2/24" is neither`:     {Path: []string{"10.0.0.2/24"}},
		`"10.0.0.256" is neither`:      {Path: []string{"10.0.0.256"}},
		`"" is neither`:                {Path: []string{""}},
		"no address that a relay can":  {Path: []string{"0.0.0.0"}},
		"are the same one":             {Path: []string{"127.0.0.1", "::ffff:127.0.0.1"}},
	} {
		camera := access{Relay: []string{"http://127.0.0.1:1"}, paths: flags.paths()}
		for _, err := range []error{(&watchCommand{Modems: flags}).Run(t.Context()), camera.check()} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%v: got %v, want %q", flags, err, want)
			}
		}
	}
}
