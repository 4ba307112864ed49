package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

func TestARunIsNotJudgedWithoutTheRecordOfARelay(t *testing.T) {
	s := testkit.Must(scenario.Parse("small.yaml", []byte(`
name: small
duration: 60s
relays: 2
cameras: [{name: cam, path: []}]
viewers: [{name: v, path: [], watch: {cameras: cam}}]
`), scenario.Options{}))
	var c checkCommand
	for i, machine := range []func(record.Sink){
		func(to record.Sink) { to.Deliver(record.Delivery{At: 2, Relay: 1, Size: 10}) },
		func(to record.Sink) { to.Send(record.Send{At: 1, Relay: 0, Kind: record.Padding, Size: 10}) },
		func(to record.Sink) { to.Send(record.Send{At: 1, Relay: 1, Kind: record.Video, Size: 10}) },
	} {
		c.Records = append(c.Records, filepath.Join(t.TempDir(), "record.gz"))
		file := testkit.Must(record.Create(c.Records[i], s))
		machine(file)
		file.Close()
		if err := c.Run(t.Context()); strings.Contains(fmt.Sprint(err), "relay 1 were delivered, but it has no send line") != (i < 2) {
			t.Errorf("with %d records: %v", i+1, err)
		}
	}
}
