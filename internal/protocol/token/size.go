package token

import "fmt"

// MaxSize is the longest token that a relay reads, in bytes. That is some 650 patterns of 20 letters.
const MaxSize = 20 << 10

// CheckSize returns an error for a token that no relay would read.
func CheckSize(text string) error {
	if len(text) > MaxSize {
		return fmt.Errorf("the token has %d bytes, and a relay reads %d at most; name its cameras by fewer patterns, with wildcards such as turbine-*", len(text), MaxSize)
	}
	return nil
}
