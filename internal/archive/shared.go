package archive

import (
	"context"
	"io"
	"mime"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
)

// SharedFolder is the only part of a store that relays write to. No camera can have its name.
const SharedFolder = "steadycast.shared"

// SharedS3 is a bucket's SharedFolder. Its keys are relative to that, and reach nothing outside.
type SharedS3 struct{ s *S3 }

// Shared returns the store's SharedFolder.
func (s *S3) Shared() SharedS3 { return SharedS3{s} }

func (f SharedS3) name(key string) string {
	return path.Join(f.s.prefix, SharedFolder, path.Clean("/"+key))
}

// Put returns nil once the store has confirmed an object, whose key's extension gives its type.
func (f SharedS3) Put(ctx context.Context, key string, data []byte) error {
	return f.s.put(ctx, f.name(key), data, minio.PutObjectOptions{ContentType: mime.TypeByExtension(path.Ext(key))})
}

// Get returns the first bytes of an object.
func (f SharedS3) Get(ctx context.Context, key string, most int64) ([]byte, error) {
	data, err := retry(ctx, func() ([]byte, error) {
		body, _, _, err := f.s.client.GetObject(ctx, f.s.bucket, f.name(key), minio.GetObjectOptions{})
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(io.LimitReader(body, most))
	})
	return data, f.s.failed(err)
}

// List returns the first keys in and below a folder that sort after one. They are relative to that folder.
func (f SharedS3) List(ctx context.Context, folder, after string, most int) ([]string, error) {
	prefix := f.name(folder) + "/"
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: prefix + after, Recursive: true, MaxKeys: min(most, 1000), FetchOwner: new(false)}
	return retry(ctx, func() (keys []string, _ error) {
		for object := range f.s.client.ListObjectsIter(ctx, f.s.bucket, options) {
			if object.Err != nil {
				return nil, f.s.failed(object.Err)
			}
			if !strings.HasSuffix(object.Key, "/") {
				keys = append(keys, strings.TrimPrefix(object.Key, prefix))
			}
			if len(keys) == most {
				break
			}
		}
		return keys, ctx.Err() // at which the library ends its list as if it were whole
	})
}
