package archive

import (
	"context"
	"io/fs"
	"math"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// The lengths of a listing's pages. A page costs the store in proportion to its length, and
// the shortest is long enough that a store which keeps no order cannot seem to by chance.
const shortestPage, longestPage = 32, 1000

// ErrUnsorted is why a store cannot be listed: what it left out of a page could not be told from what it lacks.
var ErrUnsorted = &Refusal{Status: http.StatusServiceUnavailable, Why: "the store lists its keys out of order, so nobody can tell what it lacks; use one that sorts them, as S3 does"}

// firstPage returns the length with which a listing of pieces begins. Most callers want a few. But some stores list
// by the time of writing, which only a late upload shows, so a short page is trusted only just after a long one was in order.
func (s *S3) firstPage() int {
	if at := s.inOrderAt.Load(); at != nil && time.Since(*at) < time.Minute {
		return shortestPage
	}
	return s.nextPage()
}

// nextPage returns the length of any other. What a store that cannot seek lists is all read, so that is one page.
func (s *S3) nextPage() int {
	if seeks := s.seeks.Load(); seeks != nil && !*seeks {
		return math.MaxInt
	}
	return longestPage
}

// canSeek reports whether the store begins a listing after a key that it lacks. One that does not sort its keys cannot,
// and may list any key last. The prefix must have some key.
func (s *S3) canSeek(ctx context.Context, prefix string) (bool, error) {
	if seeks := s.seeks.Load(); seeks != nil {
		return *seeks, nil
	}
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: prefix + "~", Recursive: true, MaxKeys: 1, FetchOwner: new(false)}
	seeks, err := retry(ctx, func() (bool, error) {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			return object.Key > options.StartAfter, object.Err
		}
		return true, ctx.Err()
	})
	if err == nil {
		s.seeks.Store(&seeks)
	}
	return seeks, s.failed(err)
}

// page returns the first objects under a prefix whose keys sort after one. There are fewer than most only at the end.
func (s *S3) page(ctx context.Context, prefix, after string, most int) ([]minio.ObjectInfo, error) {
	length := max(most, shortestPage)
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: after, Recursive: true, MaxKeys: min(length, longestPage), FetchOwner: new(false)}
	var objects []minio.ObjectInfo
	var failures retries
	for again := true; again; {
		again = false
		previous := ""
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			switch {
			case object.Err != nil:
				if again = failures.again(ctx, object.Err); !again {
					return nil, s.failed(object.Err)
				}
			case object.Key < previous:
				s.inOrderAt.Store(nil)
				return nil, kindOfError{ErrUnsorted, fs.ErrPermission} // an uploader then goes on as if it might not list
			case object.Key > options.StartAfter: // some stores begin at the start, whatever they are asked
				objects, failures = append(objects, object), retries{}
				options.StartAfter = object.Key
			}
			previous = object.Key
			if again {
				break
			}
			if len(objects) == length {
				seeks, err := s.canSeek(ctx, prefix)
				if err != nil {
					return nil, err
				}
				if seeks {
					break
				}
			}
		}
	}
	if ctx.Err() != nil { // at which the library ends its list as if it were whole
		return nil, ctx.Err()
	}
	return objects[:min(most, len(objects))], nil
}
