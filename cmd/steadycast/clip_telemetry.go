package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/steadycast/steadycast/internal/archive"
)

const telemetrySuffix = ".telemetry.json"

func readingsIn(clip string) []archive.Reading {
	file, err := os.Open(clip)
	if err != nil {
		return nil
	}
	defer file.Close()
	return archive.Readings(file)
}

// readingAt returns the one, if any, of the frame that a clip was asked for, as if the clip began there.
func readingAt(readings []archive.Reading, label archive.Label) []archive.Reading {
	at := label.Frame.Sub(label.Start.Time)
	for _, r := range slices.Backward(readings) {
		if r.FromMs <= at.Milliseconds()+1 { // both are rounded
			r.FromMs = 0
			if r.BeforeArrivalMs > 0 {
				r.BeforeArrivalMs = max(1, label.FrameFilmedBy.Sub(r.Measured.Time).Milliseconds())
			}
			return []archive.Reading{r}
		}
	}
	return nil
}

type readingsFile struct {
	Version   int               `json:"version"`
	Telemetry []archive.Reading `json:"telemetry"`
}

// saveReadings puts a file's telemetry, if it has any, in another beside it.
func saveReadings(beside string, readings []archive.Reading) error {
	if len(readings) == 0 {
		return nil
	}
	name := beside + telemetrySuffix
	text, err := json.MarshalIndent(readingsFile{Version: 1, Telemetry: readings}, "", " ")
	if err == nil {
		err = saveNew(name, bytes.NewReader(text), fmt.Sprintf("%x", sha256.Sum256(text)))
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "Its telemetry is in %s.\n", name)
	}
	return err
}
