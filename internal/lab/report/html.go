package report

import (
	_ "embed"
	"html/template"
	"io"
)

//go:embed report.html
var pageTemplate string

// WriteHTML writes the report as one self-contained page.
func (r *Report) WriteHTML(output io.Writer) error {
	page, err := template.New("report").Parse(pageTemplate)
	if err != nil {
		return err
	}
	return page.Execute(output, r)
}
