package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"time"

	"panedb/internal/budget"
	"panedb/internal/wire"
)

// A node that is starting or stopping passes clients' requests to a ready one.
//
//	request = version text(method) text(URI) text(host) text(client address) header body
//	reply   = uvarint(status) header body
//	header  = uvarint(n) n*( text(name) texts(values) )
const proxyVersion = 1

// tenantTokenOnlyHeader, from topology.ClusterVersion6 on, marks a request whose token is none of the cluster's on the node that passes it on.
// That node has no current runtime configuration, so only the receiver can tell whether it is a tenant's.
const tenantTokenOnlyHeader = "X-Panedb-Tenant-Token-Only"

// maxProxiedBytes bounds each of the two bodies, which are buffered.
const maxProxiedBytes = 32 << 20

// ProxyRequest answers r with the result of ServeProxied on another node, to which send passes it. If that
// fails, or either node denies the client access, it writes nothing and reports false.
func (s *Server) ProxyRequest(access Access, w http.ResponseWriter, r *http.Request, send func(context.Context, []byte) ([]byte, error)) bool {
	if s.checkClusterTokens(access, r) != nil {
		if getToken(r) == "" || s.CanProxyTenantTokens == nil || !s.CanProxyTenantTokens() {
			return false
		}
		r.Header.Set(tenantTokenOnlyHeader, "1")
	}
	memory, connection, encoder := s.memory.NewReservation(), http.NewResponseController(w), wire.Encoder{Bytes: []byte{proxyVersion}}
	defer memory.Close()
	for _, text := range []string{r.Method, r.URL.RequestURI(), r.Host, r.RemoteAddr} {
		encoder.Text(text)
	}
	encodeHeader(&encoder, r.Header)
	request := bytes.NewBuffer(encoder.Bytes)
	_ = connection.SetReadDeadline(time.Now().Add(transferTimeout)) // It fails only if there is no connection.
	if _, err := request.ReadFrom(reservingReader{http.MaxBytesReader(w, r.Body, maxProxiedBytes), memory}); err != nil {
		return false
	}
	_ = connection.SetReadDeadline(time.Time{})
	reply, err := send(r.Context(), request.Bytes())
	decoder := wire.NewDecoder(reply)
	status, header := int(decoder.Uvarint()), decodeHeader(decoder)
	// The nodes' tokens can differ during a rotation, and a sender drops its samples after a 401.
	if err != nil || decoder.Err() != nil || status == http.StatusUnauthorized || memory.Grow(int64(len(reply))) != nil {
		return false
	}
	maps.Copy(w.Header(), header)
	w.WriteHeader(status)
	_ = writeBody(w, decoder.Rest())
	return true
}

// ServeProxied serves a request of ProxyRequest like one from a client.
func (s *Server) ServeProxied(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version("proxied request", proxyVersion)
	method, uri, host, clientAddress, header := decoder.Text(), decoder.Text(), decoder.Text(), decoder.Text(), decodeHeader(decoder)
	r, err := http.NewRequestWithContext(ctx, method, uri, bytes.NewReader(decoder.Rest()))
	if err := errors.Join(decoder.Err(), err); err != nil {
		return nil, err
	}
	r.Host, r.RemoteAddr, r.Header = host, clientAddress, header
	response := &proxiedResponse{header: http.Header{}, memory: s.memory.NewReservation()}
	defer response.memory.Close()
	s.ServeHTTP(response, r)
	response.WriteHeader(http.StatusOK)
	return response.reply.Bytes, response.err
}

func encodeHeader(encoder *wire.Encoder, header http.Header) {
	encoder.Count(len(header))
	for name, values := range header {
		encoder.Text(name)
		encoder.Texts(values)
	}
}

func decodeHeader(decoder *wire.Decoder) http.Header {
	header := http.Header{}
	for range decoder.Count() {
		name := decoder.Text()
		header[name] = decoder.Texts()
	}
	return header
}

// proxiedResponse is an http.ResponseWriter that encodes a reply.
type proxiedResponse struct {
	header http.Header
	reply  wire.Encoder
	memory *budget.Reservation
	err    error
}

func (p *proxiedResponse) Header() http.Header { return p.header }

func (p *proxiedResponse) WriteHeader(status int) {
	if len(p.reply.Bytes) == 0 {
		p.reply.Count(status)
		encodeHeader(&p.reply, p.header)
	}
}

func (p *proxiedResponse) Write(content []byte) (int, error) {
	p.WriteHeader(http.StatusOK)
	if len(p.reply.Bytes)+len(content) > maxProxiedBytes {
		p.err = io.ErrShortBuffer
	} else if p.err == nil {
		p.err = p.memory.Grow(int64(len(content)))
	}
	if p.err != nil {
		return 0, p.err
	}
	p.reply.Bytes = append(p.reply.Bytes, content...)
	return len(content), nil
}
