// Package ui serves the web pages that are embedded in the binary.
//
// The pages are plain ES modules with no build step, over one committed bundle of
// libraries (scripts/bundle-ui-libraries). They call only the API of
// the node that served them, and put server text into the document only as text
// nodes (static/dom.js). The content security policy enforces both.
package ui

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// A browser adds style attributes to the text that is typed into the editor.
const contentSecurityPolicy = "default-src 'self'; style-src-attr 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Patterns lists the http.ServeMux patterns that Serve handles.
var Patterns = []string{"GET /{$}", "GET /static/{name...}"}

// Serve sends the index page or a static file.
func Serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	name := r.PathValue("name")
	if name == "" {
		name = "index.html"
	}
	http.ServeFileFS(w, r, files, "static/"+name)
}
