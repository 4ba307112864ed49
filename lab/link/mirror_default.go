//go:build !linux

package link

import (
	"errors"
	"os"
)

func openMirror() (*os.File, error) {
	return nil, errors.New("only Linux's own TCP can be taken across a link")
}
