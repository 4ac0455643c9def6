package store

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
)

// answering returns a bucket whose server gives one answer, in chunks.
func answering(t *testing.T, status int, body string, headers ...string) *S3 {
	return served(t, func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		w.(http.Flusher).Flush()
		fmt.Fprint(w, body)
	})
}

func served(t *testing.T, handler http.HandlerFunc) *S3 {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return OpenS3(S3Config{Endpoint: server.URL, Region: "r", Bucket: "b", KeyID: "dummy", Secret: "dummy"})
}

func TestOnlyTheServersOwnWordSaysThatAnObjectIsAbsent(t *testing.T) {
	for body, isAbsent := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false, "404 page not found": false, "": false} {
		s := answering(t, http.StatusNotFound, body)
		_, err := s.Get(t.Context(), "a", 0, 1)
		if deleteErr := s.Delete(t.Context(), "a"); err == nil || errors.Is(err, fs.ErrNotExist) != isAbsent || (deleteErr == nil) != isAbsent {
			t.Errorf("after %q a read gives %v, and a delete %v", body, err, deleteErr)
		}
	}
}

func TestAProxysPageIsNeitherAListingNorAnObject(t *testing.T) {
	for _, body := range []string{"", "OK", "<html><body>Back soon</body></html>", `<?xml version="1.0"?>`, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		s := answering(t, http.StatusOK, body)
		_, listErr := s.List(t.Context(), "data")
		if _, err := s.Get(t.Context(), "a", 0, 1); err == nil || listErr == nil {
			t.Errorf("after %q a read gives %v, and a listing %v", body, err, listErr)
		}
	}
}

func TestAReadGivesTheBytesThatWereAskedForOrFails(t *testing.T) {
	for i, c := range []struct {
		*S3
		want string
	}{
		{answering(t, http.StatusOK, "0123456789", "ETag", `"e"`), "2345"},
		{answering(t, http.StatusPartialContent, "2345", "Content-Range", "bytes 2-5/*"), "2345"},
		{answering(t, http.StatusPartialContent, "23", "Content-Range", "bytes 2-3/4"), "23"},
		{answering(t, http.StatusPartialContent, "23", "Content-Range", "bytes 2-3/10"), ""},
		{answering(t, http.StatusPartialContent, "23", "Content-Range", "bytes 2-5/10"), ""},
		{answering(t, http.StatusPartialContent, "0123", "Content-Range", "bytes 0-3/10"), ""},
	} {
		if got, err := c.Get(t.Context(), "a", 2, 4); (err != nil) != (c.want == "") || err == nil && string(got) != c.want {
			t.Errorf("case %d gives %q, %v", i, got, err)
		}
	}
}

func TestAListingGoesOnFromItsLastName(t *testing.T) {
	s := served(t, func(w http.ResponseWriter, r *http.Request) {
		name := map[string]string{"": "a", "data/a": "b"}[r.FormValue("marker")]
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>data/%s</Key><Size>1</Size></Contents></ListBucketResult>", name == "a", name)
	})
	if got, err := s.List(t.Context(), "data"); len(got) != 2 {
		t.Error(got, err)
	}
}

func TestAWriteHasTheDigestThatObjectLockDemands(t *testing.T) {
	s := served(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-MD5") != "kAFQmDzST7DWlj99KOF/cg==" {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	if err := s.Put(t.Context(), "a", []byte("abc")); err != nil {
		t.Error(err)
	}
}
