package bucket

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket/buckettest"
	"panedb/internal/disk"
)

func openTestBucket(t *testing.T, endpoint string) Bucket {
	buckettest.SetVariables(t, endpoint)
	opened, err := Open(t.Context(), "s3://"+buckettest.BucketName+"/a b/ü+/")
	require.NoError(t, err)
	return opened
}

func TestBucketsStoreAndListObjects(t *testing.T) {
	disk.DisableSyncForTests()
	const objectCount = 1100 // more than a page of a listing
	for _, opened := range []Bucket{directory(t.TempDir() + "/new"), openTestBucket(t, buckettest.StartServer(t).URL)} {
		ctx := t.Context()
		listed, _, err := opened.List(ctx, "chunks/", "")
		require.NoError(t, err)
		require.Empty(t, listed)
		_, err = opened.Get(ctx, "chunks/absent", nil)
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, opened.Delete(ctx, "chunks/absent"))

		expected, actual := map[string]int64{}, map[string]int64{}
		for index := range objectCount {
			key := fmt.Sprintf("chunks/%d/%d", index%7, index)
			require.NoError(t, opened.Put(ctx, key, make([]byte, index)))
			expected[key] = int64(index)
		}
		require.NoError(t, opened.Put(ctx, "chunks2/other", []byte("first")))
		require.NoError(t, opened.Put(ctx, "chunks2/other", []byte("second")))
		require.NoError(t, opened.Delete(ctx, "chunks/3/3"))
		delete(expected, "chunks/3/3")
		for token := ""; len(actual) == 0 || token != ""; {
			listed, token, err = opened.List(ctx, "chunks/", token)
			require.NoError(t, err)
			require.NotEmpty(t, listed)
			for _, object := range listed {
				actual[object.Key] = object.Size
				require.False(t, object.ModifiedAt.IsZero())
			}
		}
		require.Equal(t, expected, actual)
		content, err := opened.Get(ctx, "chunks2/other", nil)
		require.NoError(t, err)
		require.Equal(t, "second", string(content))
	}
}

func TestSignedRequestsReachTheSameObjects(t *testing.T) {
	opened, content := openTestBucket(t, buckettest.StartServer(t).URL), []byte("content")
	put, err := opened.(Signer).SignPut(t.Context(), "key", sha256.Sum256(content))
	require.NoError(t, err)
	require.NotEmpty(t, put.Header.Get("X-Amz-Checksum-Sha256"))
	require.NotContains(t, fmt.Sprint(put), buckettest.SecretKey)
	get, err := opened.(Signer).SignGet(t.Context(), "key")
	require.NoError(t, err)
	_, err = get.Download(t.Context(), make([]byte, 100))
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, put.Upload(t.Context(), content))
	stored, err := opened.Get(t.Context(), "key", nil)
	require.NoError(t, err)
	downloaded, err := get.Download(t.Context(), make([]byte, 100))
	require.NoError(t, err)
	require.Equal(t, [][]byte{content, content}, [][]byte{stored, downloaded})
}

// The server quotes the request in each error, as S3 does for a wrong signature.
func TestErrorsAreClassifiedAndHoldNoCredential(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{http.StatusForbidden, "SignatureDoesNotMatch", ErrRefused},
		{http.StatusNotFound, "NoSuchBucket", ErrRefused},
		{http.StatusInsufficientStorage, "XMinioStorageFull", ErrRefused},
		{http.StatusServiceUnavailable, "SlowDown", ErrUnavailable},
		{http.StatusBadRequest, "RequestTimeout", ErrUnavailable},
		{http.StatusBadRequest, "ExpiredToken", ErrUnavailable},
		{0, "", ErrUnavailable},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if test.status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(test.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s %s</Message></Error>", test.code, r.Header.Get("Authorization"), r.URL.Query().Get("X-Amz-Credential"))
		}))
		opened := openTestBucket(t, server.URL)
		signed, err := opened.(Signer).SignPut(t.Context(), "key", sha256.Sum256(nil))
		require.NoError(t, err)
		_, getErr := opened.Get(t.Context(), "key", nil)
		_, _, listErr := opened.List(t.Context(), "chunks/", "")
		for _, err := range []error{getErr, listErr, opened.Put(t.Context(), "key", nil), opened.Delete(t.Context(), "key"), signed.Upload(t.Context(), nil)} {
			require.ErrorIs(t, err, test.expected, test.code)
			require.ErrorContains(t, err, test.code)
			require.NotRegexp(t, buckettest.AccessKeyID+"|Signature=", err.Error())
		}
		server.Close()
	}
}

func TestIncompleteListingIsAnError(t *testing.T) {
	for _, body := range []string{"", `<?xml version="1.0"?>`, "<html></html>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }))
		_, _, err := openTestBucket(t, server.URL).List(t.Context(), "backups/", "")
		require.ErrorIs(t, err, ErrUnavailable, body)
		server.Close()
	}
}

func TestURLsWithCredentialsOrOtherSchemesAreRefused(t *testing.T) {
	for _, target := range []string{"s3://key:secret@bucket/a", "s3://key:se/cret@bucket", "s3://bucket/a?key=secret", "s3://", "https://key:secret@host.test"} {
		_, _, err := ParseURL(target)
		require.ErrorIs(t, err, ErrRefused, target)
		require.NotContains(t, err.Error(), "cret")
	}
	name, prefix, err := ParseURL("S3://bucket//a/b//")
	require.NoError(t, err)
	require.Equal(t, []string{"bucket", "a/b/"}, []string{name, prefix})
}
