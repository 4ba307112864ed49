package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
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
	err := f.s.put(ctx, f.name(key), data, optionsFor(key))
	if answer, refused := errors.AsType[minio.ErrorResponse](err); refused && answer.StatusCode < http.StatusInternalServerError {
		// A store that replaces nothing, as under an object lock, may have these very bytes.
		if stored, unread := f.Get(ctx, key, int64(len(data))+1); unread == nil && bytes.Equal(stored, data) {
			return nil
		}
	}
	return err
}

func optionsFor(key string) minio.PutObjectOptions {
	return minio.PutObjectOptions{ContentType: mime.TypeByExtension(path.Ext(key))}
}

// PutOnce is Put, but leaves an object that has the key already. At a store without conditional writes, the last of two calls at once prevails.
func (f SharedS3) PutOnce(ctx context.Context, key string, data []byte) error {
	if has, err := f.has(ctx, key); has || err != nil {
		return err
	}
	options := optionsFor(key)
	options.SetMatchETagExcept("*")
	err := f.s.put(ctx, f.name(key), data, options)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusNotImplemented, http.StatusBadRequest:
		return f.Put(ctx, key, data)
	}
	if err != nil {
		if has, _ := f.has(ctx, key); has { // another's came first
			return nil
		}
	}
	return err
}

func (f SharedS3) has(ctx context.Context, key string) (bool, error) {
	objects, err := f.s.page(ctx, f.name(key), "", 1)
	return len(objects) == 1 && objects[0].Key == f.name(key), err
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
func (f SharedS3) List(ctx context.Context, folder, after string, most int) (keys []string, _ error) {
	prefix := f.name(folder) + "/"
	for last := prefix + after; ; {
		wanted := most - len(keys)
		objects, err := f.s.page(ctx, prefix, last, wanted)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			if last = object.Key; !strings.HasSuffix(last, "/") {
				keys = append(keys, strings.TrimPrefix(last, prefix))
			}
		}
		if len(objects) < wanted || len(keys) == most {
			return keys, nil
		}
	}
}
