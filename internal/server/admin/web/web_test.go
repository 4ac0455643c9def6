package web

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAStreamThatFailsIsNeverTakenForAWholeList(t *testing.T) {
	get := func(items int, failure error) (status int, body string, _ error) {
		server := httptest.NewServer(Func(func(*http.Request) (any, error) {
			return Stream(func(yield func(any, error) bool) {
				for i := 0; i < items && yield(i%10, nil); i++ {
				}
				if failure != nil {
					yield(nil, failure)
				}
			}), nil
		}))
		defer server.Close()
		answer, err := http.Get(server.URL)
		if err != nil {
			return 0, "", err
		}
		defer answer.Body.Close()
		text, err := io.ReadAll(answer.Body)
		return answer.StatusCode, strings.TrimSpace(string(text)), err
	}
	for items, want := range map[int]string{0: "[]", 3: "[0,1,2]"} {
		if status, body, err := get(items, nil); status != http.StatusOK || body != want || err != nil {
			t.Errorf("got %d %s, %v; want %s", status, body, err, want)
		}
	}
	silent := errors.New("the metadata did not answer")
	if status, _, _ := get(0, silent); status != http.StatusServiceUnavailable {
		t.Errorf("a failure at the start gave %d", status)
	}
	for _, items := range []int{1, 100_000} {
		if _, _, err := get(items, silent); err == nil {
			t.Errorf("a failure after %d items went unnoticed", items)
		}
	}
}
