package front

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strings"
)

// placeholderPage names no software. It is the same on every front, so an
// operator should set site_directory.
const placeholderPage = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Coming soon</title>
<h1>Coming soon</h1>
<p>This site is under construction. Please check back later.</p>
</html>
`

// newSiteHandler serves the files in siteDirectory, or placeholderPage if it is empty.
func newSiteHandler(siteDirectory string) (http.Handler, error) {
	mux := http.NewServeMux()
	if siteDirectory == "" {
		mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, placeholderPage)
		})
		return mux, nil
	}
	files := os.DirFS(siteDirectory)
	if _, err := fs.Stat(files, "index.html"); err != nil {
		return nil, errors.New(siteDirectory + " has no readable index.html")
	}
	mux.Handle("GET /", http.FileServerFS(publicFiles{files}))
	return mux, nil
}

// publicFiles hides dot files, and directories without an index.html, which
// net/http would list.
type publicFiles struct{ files fs.FS }

func (p publicFiles) Open(name string) (fs.File, error) {
	if name != "." && strings.Contains("/"+name, "/.") {
		return nil, fs.ErrNotExist
	}
	if info, err := fs.Stat(p.files, name); err == nil && info.IsDir() {
		if _, err := fs.Stat(p.files, path.Join(name, "index.html")); err != nil {
			return nil, fs.ErrNotExist
		}
	}
	return p.files.Open(name)
}
