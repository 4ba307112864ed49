package main

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
)

func emptyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "empty")
	os.WriteFile(path, nil, 0o600)
	return path
}

func TestAnEmptyTokenFileStopsOnlyAnAgentThatDoesNotRecord(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for _, dir := range []string{"", t.TempDir()} {
		c := cameraCommand{Source: "test", Name: "cam", Codec: "h264", Keep: recordFlags{Record: dir}, Access: access{Relay: []string{"http://127.0.0.1:1"}, TokenFile: emptyFile(t)}}
		if err := c.Run(stopped); (err == nil) != (dir != "") {
			t.Errorf("with --record %q: %v", dir, err)
		}
	}
}

func TestARecordingWaitsForAnEmptyCredentialsFileToBeFilled(t *testing.T) {
	server, file := s3test.Start(t), emptyFile(t)
	keys := "[default]\naws_access_key_id=" + s3test.ID + "\naws_secret_access_key=" + s3test.Secret
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv(archive.SecretVariable, "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	c, err := recordFlags{Record: t.TempDir(), Store: server.URL}.config(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Store.Cameras(t.Context()); err == nil {
		t.Error("the store answers with no keys")
	}
	os.WriteFile(file, []byte(keys), 0o600)
	if _, err := c.Store.Cameras(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestACredentialsFileWithOnlyABlankLineIsEmpty(t *testing.T) {
	file := emptyFile(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	for _, blank := range []string{"\n", " \r\n", "\xff\xfe\r\x00\n\x00"} {
		os.WriteFile(file, []byte(blank), 0o600)
		if _, err := (recordFlags{Record: t.TempDir(), Store: "https://127.0.0.1:1/bucket"}).config(slog.New(slog.DiscardHandler)); err != nil {
			t.Errorf("with %q: %v", blank, err)
		}
	}
}
