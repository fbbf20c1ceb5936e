// Package buckettest runs an S3 server in the process of a test.
package buckettest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// The only bucket of a Server, and the credentials of ListVariables.
const (
	BucketName  = "backups"
	AccessKeyID = "TESTACCESSKEYID"
	SecretKey   = "test-secret-access-key"
)

// Middleware serves a request instead of the S3 server, which is next.
type Middleware func(w http.ResponseWriter, r *http.Request, next http.Handler)

// Server listens on loopback, and checks no signature.
type Server struct {
	URL        string
	middleware atomic.Pointer[Middleware]
}

// StartServer returns a Server that stops when t ends.
func StartServer(t testing.TB) *Server {
	backend, s := s3mem.New(), new(Server)
	if err := backend.CreateBucket(BucketName); err != nil {
		t.Fatal(err)
	}
	handler := gofakes3.New(backend).Server()
	s.SetMiddleware(nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if middleware := *s.middleware.Load(); middleware != nil {
			middleware(w, r, handler)
		} else {
			handler.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.URL = server.URL
	return s
}

// CreateBucket creates BucketName on another server at endpoint, which has the credentials of ListVariables.
func CreateBucket(ctx context.Context, endpoint string) error {
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(AccessKeyID, SecretKey, ""),
	})
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(BucketName)})
	return err
}

// SetMiddleware applies to the later requests. nil removes it.
func (s *Server) SetMiddleware(middleware Middleware) { s.middleware.Store(&middleware) }

// ListVariables returns the NAME=VALUE pairs with which the AWS SDK contacts only endpoint, and reads no file of the user.
func ListVariables(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + SecretKey, "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// SetVariables sets those of ListVariables in this process until t ends.
func SetVariables(t testing.TB, endpoint string) {
	for _, variable := range ListVariables(endpoint) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}
