package archiver

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestKeysThatMayOnlyPutReplaceNoSoundCopyWithADamagedOne(t *testing.T) {
	t.Parallel()
	for _, conditional := range []bool{false, true} {
		var objects sync.Map
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			data, key := testkit.Must(io.ReadAll(r.Body)), path.Base(r.URL.Path)
			if _, has := objects.Load(key); r.Method != http.MethodPut {
				w.WriteHeader(http.StatusForbidden)
			} else if has && conditional && r.Header.Get("If-None-Match") == "*" {
				w.WriteHeader(http.StatusPreconditionFailed)
			} else {
				objects.Store(key, data)
				w.Header().Set("ETag", `"stored"`)
			}
		}))
		defer store.Close()
		r := newRig(t)
		pieces, sound := r.flight()
		r.Store = testkit.Must(archive.OpenS3(store.URL + "/bucket?plain-http=true&region=here"))
		testkit.Must(Upload(t.Context(), r.Config))
		stored, lost := pieces[0].Key(), pieces[1].Key()
		objects.Delete(path.Base(lost))
		r.flip(stored)
		r.flip(lost)
		_, err := Upload(t.Context(), r.Config)
		if now, _ := objects.Load(path.Base(stored)); err == nil || !bytes.Equal(now.([]byte), sound[stored]) {
			t.Errorf("conditional writes %v: the sound copy is replaced, or all is said to be well: %v", conditional, err)
		}
		if _, has := objects.Load(path.Base(lost)); has != conditional {
			t.Errorf("conditional writes %v: a damaged piece that it lacked is sent: %v", conditional, has)
		}
	}
}
