package revocation

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"hash/crc32"
)

// A Sketch sorts a List's entries into buckets, and has a hash of each. Two lists need exchange only the buckets that differ.
type Sketch []byte

const buckets, bucketHash = 64, 8

func (e Entry) bucket() int { return int(crc32.ChecksumIEEE([]byte(e.ID)) % buckets) }

func (s Sketch) hash(bucket int) []byte { return s[bucket*bucketHash:][:bucketHash] }

// Sketch returns the List's.
func (l *List) Sketch() Sketch {
	s := make(Sketch, buckets*bucketHash)
	for _, e := range l.entries {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", e.Kind, e.At, e.Expires, e.ID))
		subtle.XORBytes(s.hash(e.bucket()), s.hash(e.bucket()), sum[:])
	}
	return s
}

// Beyond returns the buckets in which l differs from the List that has a Sketch, until they hold enough entries.
// With no Sketch it returns all of l.
func (l *List) Beyond(other Sketch, enough int) *List {
	if len(other) != buckets*bucketHash {
		return l
	}
	var sorted [buckets][]Entry
	for _, e := range l.entries {
		sorted[e.bucket()] = append(sorted[e.bucket()], e)
	}
	var differing []Entry
	for own, i := l.Sketch(), 0; i < buckets && len(differing) < enough; i++ {
		if !bytes.Equal(own.hash(i), other.hash(i)) {
			differing = append(differing, sorted[i]...)
		}
	}
	return build(l.horizon, differing)
}
