package api

import (
	"net/http"
	"regexp"
)

// CompileOrigins compiles --cors-origin, which must match a whole origin. It returns nil for an empty pattern.
func CompileOrigins(pattern string) (*regexp.Regexp, error) {
	if pattern == "" {
		return nil, nil
	}
	return regexp.Compile("^(?:" + pattern + ")$")
}

// allowOrigin lets a web page read the response if its origin is allowed, and reports whether it is.
func (s *Server) allowOrigin(w http.ResponseWriter, r *http.Request) bool {
	if s.allowedOrigins == nil {
		return false
	}
	header, origin := w.Header(), r.Header.Get("Origin")
	header.Add("Vary", "Origin")
	if origin == "" || !s.allowedOrigins.MatchString(origin) {
		return false
	}
	header.Set("Access-Control-Allow-Origin", origin)
	header.Set("Access-Control-Expose-Headers", "*")
	return true
}

// servePreflight reports whether it has answered a browser's question about a request. Only the
// responses of the Read role are readable, and the other roles refuse all requests from another origin.
func (s *Server) servePreflight(w http.ResponseWriter, r *http.Request) bool {
	if r.Method != http.MethodOptions || !s.allowOrigin(w, r) {
		return false
	}
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, *")
	w.WriteHeader(http.StatusNoContent)
	return true
}
