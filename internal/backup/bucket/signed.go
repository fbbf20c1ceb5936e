package bucket

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// RequestTimeout bounds one request to a store.
const RequestTimeout = 2 * time.Minute

// SignedRequest allows one operation on one object for 15 minutes. It holds no secret key, but must not be logged.
type SignedRequest struct {
	// Description is for messages.
	Description string      `json:"description"`
	URL         string      `json:"url"`
	Header      http.Header `json:"header"`
}

func newHeaderSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableURIPathEscaping, options.DisableHeaderHoisting = true, true
	})
}

// signedClient follows no redirect, since a signature is valid for one host.
var signedClient = &http.Client{
	Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 16, IdleConnTimeout: 15 * time.Second, DisableCompression: true,
		WriteBufferSize: 256 << 10,
	},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Timeout:       RequestTimeout,
}

// Upload sends the request of Signer.SignPut.
func (r SignedRequest) Upload(ctx context.Context, content []byte) error {
	response, err := r.sendRequest(ctx, http.MethodPut, content)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// Download sends the request of Signer.SignGet, and returns the prefix of buffer that the object has filled.
func (r SignedRequest) Download(ctx context.Context, buffer []byte) ([]byte, error) {
	response, err := r.sendRequest(ctx, http.MethodGet, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.ContentLength >= 0 {
		buffer = buffer[:min(int64(len(buffer)), response.ContentLength)]
	}
	if _, err := io.ReadFull(response.Body, buffer); err != nil {
		return nil, ErrUnavailable.Errorf("%s: %w", r.Description, removeURL(err))
	}
	return buffer, nil
}

func (r SignedRequest) sendRequest(ctx context.Context, method string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.URL, bytes.NewReader(body))
	if err != nil {
		return nil, ErrRefused.Errorf("%s: %w", r.Description, removeURL(err))
	}
	for name, values := range r.Header {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	response, err := signedClient.Do(request)
	if err != nil {
		return nil, ErrUnavailable.Errorf("%s: %w", r.Description, removeURL(err))
	} else if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	var refusal struct{ Code string }
	_ = xml.NewDecoder(io.LimitReader(response.Body, 64<<10)).Decode(&refusal) // The status suffices.
	return nil, newStatusError(r.Description, response.StatusCode, refusal.Code)
}

// removeURL returns the cause of a failed request without its URL, which may have a signature.
func removeURL(err error) error {
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		return failure.Err
	}
	return err
}

// The responses after which the AWS SDK retries, and those that a new signature or another copy of the content can avoid.
var (
	transientStatuses = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	transientCodes    = []string{"RequestTimeout", "SlowDown", "OperationAborted", "BadDigest", "IncompleteBody", "ExpiredToken", "TokenRefreshRequired"}
)

func newStatusError(description string, status int, code string) error {
	id, remedy := ErrRefused, ""
	switch {
	case code == "NoSuchKey":
		id = ErrNotFound
	case slices.Contains(transientStatuses, status) || slices.Contains(transientCodes, code):
		id = ErrUnavailable
	case code == "PermanentRedirect" || code == "AuthorizationHeaderMalformed":
		remedy = "; set AWS_REGION to the region of the bucket"
	}
	return id.Errorf("%s: status %d %.64s%s", description, status, code, remedy)
}
