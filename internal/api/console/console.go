// Package console holds the web console: static pages that call the public API from the browser.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

// Index is the file that a browser opens first.
const Index = "index.html"

// policy lets a page load only these files and call only this server. Trusted
// types, with no policy allowed, make the browser refuse to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed web
var files embed.FS

// contentTypes does not depend on the machine's own table, as package mime does.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Has reports whether the console has a file of that name.
func Has(name string) bool {
	_, err := fs.Stat(files, "web/"+name)
	return err == nil
}

// Serve answers with one of the console's files, and reports whether there is one of that name.
func Serve(w http.ResponseWriter, name string) bool {
	content, err := files.ReadFile("web/" + name)
	if err != nil {
		return false
	}
	w.Header().Set("Content-Type", contentTypes[path.Ext(name)])
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	_, _ = w.Write(content) // A browser that has gone needs no answer.
	return true
}
