package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// revokeNote is the file with the date of a name's last revocation from this machine, until that is confirmed.
// A name can be revoked many times, and nothing else tells --check which is meant. It is empty if there is no place for one.
type revokeNote string

func (o operatorAccess) noteOf(name string) revokeNote {
	home, err := userStateDir()
	if err != nil || name == "" {
		return ""
	}
	// The check may go to any relay, so a cluster is known only by its signing key.
	var cluster []byte
	if info, err := os.Lstat(o.Key); err == nil && info.Mode().IsRegular() { // a pipe can be read only once
		cluster, _ = os.ReadFile(o.Key)
	}
	return revokeNote(filepath.Join(home, "steadycast", "revoking", fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendln(nil, cluster, o.At, name)))))
}

// date returns zero if there is no note.
func (n revokeNote) date() int64 {
	text, _ := os.ReadFile(string(n))
	at, _ := strconv.ParseInt(string(text), 10, 64)
	return at
}

// set removes the note if at is zero. A failure must not stop a revocation, and a check still prints the date that it found.
func (n revokeNote) set(at int64) {
	if at == 0 {
		os.Remove(string(n))
	} else if n != "" && os.MkdirAll(filepath.Dir(string(n)), 0o700) == nil {
		os.WriteFile(string(n), strconv.AppendInt(nil, at, 10), 0o600)
	}
}
