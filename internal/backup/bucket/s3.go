package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// defaultRegion applies if the environment names none. Most other servers than AWS accept it.
const defaultRegion = "us-east-1"

// s3Bucket uses no multipart upload, which S3 requires only above 5 GB.
type s3Bucket struct {
	client *s3.Client
	signer *s3.PresignClient
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
	// sendsChecksums is false with AWS_REQUEST_CHECKSUM_CALCULATION=when_required, for servers that refuse them.
	sendsChecksums bool
}

// ParseURL returns the bucket name and the key prefix of s3://BUCKET/PREFIX. Its errors omit target, which may hold a credential.
func ParseURL(target string) (name, prefix string, err error) {
	scheme, rest, _ := strings.Cut(target, "://")
	name, prefix, _ = strings.Cut(rest, "/")
	switch {
	case !strings.EqualFold(scheme, "s3"):
		return "", "", ErrRefused.Errorf("the target has the scheme %.20q, expected a directory or s3://BUCKET/PREFIX", scheme)
	case name == "" || strings.Contains(name, ":") || strings.ContainsAny(rest, "@?"):
		return "", "", ErrRefused.Errorf("the target must be s3://BUCKET/PREFIX, without a user, a port or a query; set the endpoint and the credentials with the AWS_* variables")
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return name, prefix, nil
}

func openS3(ctx context.Context, target string) (Bucket, error) {
	name, prefix, err := ParseURL(target)
	if err != nil {
		return nil, err
	}
	settings, err := config.LoadDefaultConfig(ctx, config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, ErrRefused.Errorf("load the AWS configuration: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		options.Region = cmp.Or(options.Region, defaultRegion)
		// A server at a custom endpoint rarely has a DNS name for each bucket.
		options.UsePathStyle = options.BaseEndpoint != nil
		// The caller retries for minutes. The SDK would stop after 3 attempts, or when its quota of retries is spent.
		options.Retryer = aws.NopRetryer{}
	})
	// A checksum in the query string would be signed, but not every server verifies it there.
	signer := s3.NewPresignClient(client, func(options *s3.PresignOptions) { options.Presigner = newHeaderSigner() })
	return &s3Bucket{client, signer, name, prefix, settings.RequestChecksumCalculation != aws.RequestChecksumCalculationWhenRequired}, nil
}

func (b *s3Bucket) String() string { return "s3://" + strings.TrimSuffix(b.name+"/"+b.prefix, "/") }

func (b *s3Bucket) describeRequest(method, key string) string {
	return method + " s3://" + b.name + "/" + b.prefix + key
}

// classifyError keeps only the status and the code of a server's error, since its message may quote the request.
func (b *s3Bucket) classifyError(method, key string, err error) error {
	if err == nil {
		return nil
	}
	description := b.describeRequest(method, key)
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal && hasResponse {
		return newStatusError(description, response.HTTPStatusCode(), refusal.ErrorCode())
	} else if _, isRequestError := errors.AsType[*url.Error](err); !hasResponse && !isRequestError && !errors.Is(err, context.DeadlineExceeded) {
		return ErrRefused.Errorf("%s: %w", description, err)
	} else if !hasResponse && !errors.Is(err, context.DeadlineExceeded) {
		return ErrRefused.Errorf("%s: cannot get AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: %w", description, removeURL(err))
	}
	return ErrUnavailable.Errorf("%s: %w", description, removeURL(err))
}

func (b *s3Bucket) newPutInput(key string, checksum [32]byte) *s3.PutObjectInput {
	input := &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + key)}
	if b.sendsChecksums {
		input.ChecksumSHA256 = new(base64.StdEncoding.EncodeToString(checksum[:]))
	}
	return input
}

func (b *s3Bucket) Put(ctx context.Context, key string, content []byte) error {
	input := b.newPutInput(key, sha256.Sum256(content))
	input.Body = bytes.NewReader(content)
	_, err := b.client.PutObject(ctx, input)
	return b.classifyError(http.MethodPut, key, err)
}

func (b *s3Bucket) Get(ctx context.Context, key string, buffer []byte) ([]byte, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err != nil {
		return nil, b.classifyError(http.MethodGet, key, err)
	}
	defer output.Body.Close()
	if buffer, err = appendContent(buffer, output.Body, aws.ToInt64(output.ContentLength)); err != nil {
		return nil, ErrUnavailable.Errorf("%s: %w", b.describeRequest(http.MethodGet, key), err)
	}
	return buffer, nil
}

// List returns at most 1,000 keys, and may return fewer before the last page.
func (b *s3Bucket) List(ctx context.Context, prefix, token string) (objects []Object, nextToken string, err error) {
	input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)}
	if token != "" {
		input.ContinuationToken = &token
	}
	page, err := b.client.ListObjectsV2(ctx, input)
	if err != nil {
		return nil, "", b.classifyError("LIST", prefix, err)
	}
	if aws.ToBool(page.IsTruncated) {
		nextToken = aws.ToString(page.NextContinuationToken)
	}
	// The SDK takes a body of status 200 without a result for an empty page.
	if page.IsTruncated == nil || *page.IsTruncated && (nextToken == "" || nextToken == token) {
		return nil, "", ErrUnavailable.Errorf("%s: the reply has no IsTruncated, or no new NextContinuationToken", b.describeRequest("LIST", prefix))
	}
	for _, entry := range page.Contents {
		objects = append(objects, Object{strings.TrimPrefix(aws.ToString(entry.Key), b.prefix), aws.ToInt64(entry.Size), aws.ToTime(entry.LastModified), aws.ToString(entry.ETag)})
	}
	return objects, nextToken, nil
}

func (b *s3Bucket) Delete(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err = b.classifyError(http.MethodDelete, key, err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (b *s3Bucket) SignPut(ctx context.Context, key string, checksum [32]byte) (SignedRequest, error) {
	signed, err := b.signer.PresignPutObject(ctx, b.newPutInput(key, checksum))
	if err != nil {
		return SignedRequest{}, b.classifyError(http.MethodPut, key, err)
	}
	return SignedRequest{b.describeRequest(http.MethodPut, key), signed.URL, signed.SignedHeader}, nil
}

func (b *s3Bucket) SignGet(ctx context.Context, key string) (SignedRequest, error) {
	signed, err := b.signer.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
	if err != nil {
		return SignedRequest{}, b.classifyError(http.MethodGet, key, err)
	}
	return SignedRequest{b.describeRequest(http.MethodGet, key), signed.URL, signed.SignedHeader}, nil
}
