package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnAnswerThatCannotBeEncodedIsAnErrorAndNotAnEmptySuccess(t *testing.T) {
	w := httptest.NewRecorder()
	if reply(w, http.StatusOK, time.Unix(1<<40, 0)); w.Code != http.StatusInternalServerError || w.Body.Len() == 0 {
		t.Errorf("got %d, with %q", w.Code, w.Body)
	}
}
