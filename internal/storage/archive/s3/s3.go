// Package s3 keeps an archive on an S3-compatible server. It stands apart so that only servers and the CLI link the AWS SDK.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// retryPause replaces the SDK's 20 s. Callers try again by themselves, and a reader is waiting.
const retryPause = 250 * time.Millisecond

// Open returns the store at an address, which may also be a folder's. It makes no call.
func Open(ctx context.Context, address string) (archive.Store, error) {
	a, err := archive.ParseAddress(address)
	if err != nil {
		return nil, err
	}
	if a.Folder != "" {
		return archive.Folder(env.Real().FS, a.Folder), nil
	}
	cfg, err := loadSettings(ctx, a.Region, 0)
	if err != nil {
		return nil, err
	}
	cfg.Credentials = freshCredentials(a.Region, refreshTime)
	client := s3.NewFromConfig(cfg, func(o *s3.Options) {
		o.Region = cmp.Or(o.Region, "us-east-1")
		if a.Endpoint != "" {
			o.BaseEndpoint = &a.Endpoint
		}
		o.UsePathStyle = o.BaseEndpoint != nil
		// Not every server takes the SDK's trailing checksums, and each object is read back and hashed anyway.
		o.RequestChecksumCalculation, o.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
		o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
			// An outage would spend the SDK's quota of retries at once, and readers would then get a single attempt.
			r.MaxBackoff, r.RateLimiter = retryPause, ratelimit.None
		})
	})
	return &bucket{Address: a, client: client}, nil
}

// speakHTTP1 makes a call that is given up close its connection. In HTTP/2 that only resets
// a stream, so every later call would go down the same dead connection.
func speakHTTP1(t *http.Transport) {
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.TLSClientConfig.NextProtos = nil // The SDK has offered HTTP/2 there already.
}

type bucket struct {
	archive.Address
	client *s3.Client
	writes gate
}

func (b *bucket) String() string { return "s3://" + path.Join(b.Bucket, b.Prefix) }

func (b *bucket) key(name string) *string { return new(path.Join(b.Prefix, name)) }

// contentType is not the SDK's default, with which SeaweedFS gzips any chunk that begins like text, and inflates all 8 MiB of it for each small read.
const contentType = "application/x-tessel"

// Put takes one request, which S3 allows up to 5 GiB.
func (b *bucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	// A bucket with Object Lock takes nothing without a checksum, and every store knows this one.
	size, sum := content.Size(), md5.New()
	if _, err := io.Copy(sum, io.NewSectionReader(content, 0, size)); err != nil {
		return err
	}
	checksum := base64.StdEncoding.EncodeToString(sum.Sum(nil))
	return b.writes.pass(ctx, size, func(ctx context.Context, watch *archive.Watch) error {
		section := io.NewSectionReader(content, 0, size)
		body := struct {
			io.Reader
			io.Seeker
		}{watch.Reader(section), section}
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.Bucket, Key: b.key(name), Body: body, ContentLength: &size, ContentType: new(contentType), ContentMD5: &checksum,
		})
		return err
	})
}

func (b *bucket) Get(ctx context.Context, name string, offset, length int64) (_ []byte, err error) {
	ctx, watch := archive.Watched(ctx, 0)
	defer func() { err = watch.End(err) }()
	got, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Bucket, Key: b.key(name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))})
	switch {
	case codeOf(err) == "NoSuchKey":
		return nil, fmt.Errorf("%s: %w", name, archive.ErrMissing)
	case codeOf(err) == "InvalidRange":
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer got.Body.Close()
	if offset > 0 && got.ContentRange == nil && aws.ToInt64(got.ContentLength) != 0 {
		return nil, fmt.Errorf("%s ignores the range of a read", b)
	}
	data := bytes.NewBuffer(make([]byte, 0, min(length, max(aws.ToInt64(got.ContentLength), 0))+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(watch.Reader(got.Body), length))
	return data.Bytes(), err
}

func (b *bucket) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	prefix := *b.key(folder) + "/"
	return func(yield func(archive.Object, error) bool) {
		pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.Bucket, Prefix: &prefix, Delimiter: new("/")})
		for tokens := map[string]bool{"": true}; pages.HasMorePages(); {
			ctx, watch := archive.Watched(ctx, 0)
			page, err := pages.NextPage(ctx)
			if err = watch.End(err); err == nil {
				err = checkPage(page, tokens)
			}
			if err != nil {
				yield(archive.Object{}, err)
				return
			}
			for _, o := range page.Contents {
				if name := strings.TrimPrefix(aws.ToString(o.Key), prefix); name != "" && !yield(archive.Object{Name: name, Size: aws.ToInt64(o.Size)}, nil) {
					return
				}
			}
		}
	}
}

// checkPage refuses what the SDK would take for the end of a listing, or follow for ever. tokens has those that were given so far.
func checkPage(page *s3.ListObjectsV2Output, tokens map[string]bool) error {
	token := aws.ToString(page.NextContinuationToken)
	switch more := aws.ToBool(page.IsTruncated); {
	case page.IsTruncated == nil:
		return errors.New("the store's answer is no listing: it does not say whether it is whole")
	case more && tokens[token]:
		return errors.New("the store cut a listing short, and gave no way to go on")
	}
	tokens[token] = true
	return nil
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	ctx, watch := archive.Watched(ctx, 0)
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.Bucket, Key: b.key(name)})
	if err = watch.End(err); codeOf(err) == "NoSuchKey" {
		return nil
	}
	return err
}

func codeOf(err error) string {
	if answer, ok := errors.AsType[smithy.APIError](err); ok {
		return answer.ErrorCode()
	}
	return ""
}
