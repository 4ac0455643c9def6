package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	// requestLimit ends a request to a server that has stopped answering. It leaves time for 16 MiB at 1 Mbit/s.
	requestLimit = 3 * time.Minute
	// attemptsMax lets a request outlast a server that is away for about half a minute.
	attemptsMax = 7
)

// S3Config names a bucket. Nothing in it has a default, and credentials are looked for nowhere else.
type S3Config struct {
	Endpoint, Region, Bucket, Prefix string
	KeyID, Secret, SessionToken      string
}

// S3 is the objects under one prefix of a bucket. Its methods are as those of Dir.
// A proxy may answer in the server's place, so an answer that is not clearly one of S3's is an error.
type S3 struct {
	client         *s3.Client
	bucket, prefix string
}

// OpenS3 sends no request.
func OpenS3(c S3Config) *S3 {
	return &S3{bucket: c.Bucket, prefix: strings.Trim(c.Prefix, "/"), client: s3.New(s3.Options{
		BaseEndpoint: &c.Endpoint, Region: c.Region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: c.KeyID, SecretAccessKey: c.Secret, SessionToken: c.SessionToken}, nil
		}),
		HTTPClient: awshttp.NewBuildableClient().WithTimeout(requestLimit).WithTransportOptions(func(t *http.Transport) { t.MaxIdleConnsPerHost = t.MaxIdleConns }),
		Retryer:    retry.NewStandard(func(o *retry.StandardOptions) { o.MaxAttempts, o.RateLimiter = attemptsMax, ratelimit.None }),
	})}
}

func (s *S3) key(name string) *string { return new(path.Join(s.prefix, name)) }

// Put is as Dir.Put. A bucket with Object Lock demands the digest.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	digest := md5.Sum(data)
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: s.key(name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])),
	})
	return err
}

var errForeign = errors.New("the answer is not that of an S3 server")

func hasCode(err error, code string) bool {
	refusal, isRefusal := errors.AsType[smithy.APIError](err)
	return isRefusal && refusal.ErrorCode() == code
}

// Get is as Dir.Get. The library does not repeat a request whose answer breaks off, so this does.
func (s *S3) Get(ctx context.Context, name string, offset, bytes int64) (data []byte, err error) {
	for attempt := 0; attempt < attemptsMax && bytes > 0; attempt++ {
		var object *s3.GetObjectOutput
		object, err = s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: s.key(name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+bytes-1))})
		switch {
		case hasCode(err, "NoSuchKey"):
			return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
		case hasCode(err, "InvalidRange"):
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		if data, err = readRange(object, offset, bytes); err == nil {
			break
		}
		err = fmt.Errorf("%s: %w", name, err)
	}
	return data, err
}

// readRange takes the bytes that were asked for out of an answer. HTTP lets a server send the whole object instead.
func readRange(object *s3.GetObjectOutput, offset, bytes int64) ([]byte, error) {
	defer object.Body.Close()
	if object.ContentRange == nil {
		if object.ETag == nil {
			return nil, errForeign
		}
		if _, err := io.CopyN(io.Discard, object.Body, offset); err != nil && err != io.EOF {
			return nil, err
		}
		return io.ReadAll(io.LimitReader(object.Body, bytes))
	}
	var first, last, size int64
	_, _ = fmt.Sscanf(*object.ContentRange, "bytes %d-%d/%d", &first, &last, &size) // The size may be a star.
	if end := last + 1; first != offset || end <= first || end > offset+bytes || end < offset+bytes && end != size {
		return nil, fmt.Errorf("the server sent the range %q, and not %d bytes from %d", *object.ContentRange, bytes, offset)
	}
	data := make([]byte, last+1-first)
	_, err := io.ReadFull(object.Body, data)
	return data, err
}

// List is as Dir.List. It pages by markers, since not every server has tokens.
func (s *S3) List(ctx context.Context, folder string) (map[string]int64, error) {
	prefix, sizes := *s.key(folder)+"/", map[string]int64{}
	request := s3.ListObjectsInput{Bucket: &s.bucket, Prefix: &prefix, Delimiter: new("/")}
	for markers := map[string]bool{"": true}; ; markers[*request.Marker] = true {
		page, err := s.client.ListObjects(ctx, &request)
		if err != nil {
			return nil, err
		}
		if page.IsTruncated == nil {
			return nil, fmt.Errorf("the listing of %s: %w", prefix, errForeign)
		}
		for _, o := range page.Contents {
			name, isInside := strings.CutPrefix(aws.ToString(o.Key), prefix)
			if !isInside || o.Size == nil {
				return nil, fmt.Errorf("the listing of %s: %w", prefix, errForeign)
			}
			sizes[name], request.Marker = *o.Size, o.Key
		}
		if !*page.IsTruncated {
			return sizes, nil
		}
		if aws.ToString(page.NextMarker) != "" {
			request.Marker = page.NextMarker
		}
		if markers[aws.ToString(request.Marker)] {
			return nil, fmt.Errorf("the listing of %s is cut short, and does not go on", prefix)
		}
	}
}

// Delete is as Dir.Delete.
func (s *S3) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: s.key(name)})
	if hasCode(err, "NoSuchKey") {
		return nil
	}
	return err
}
