package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/internal/sim/checker"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"number":    func(n int64) string { return grouped(float64(n)) },
	"rate":      grouped,
	"mebibytes": func(bytes uint64) string { return grouped(float64(bytes)/(1<<20)) + " MiB" },
	"targets":   targets,
	"clock":     func(at checker.Span) string { return fmt.Sprintf("%.6fs", time.Duration(at).Seconds()) },
}).Parse(pageSource))

// WriteHTML writes the report as one page, which has no scripts and loads nothing.
func WriteHTML(w io.Writer, r *checker.Result) error {
	word, rest, _ := strings.Cut(Verdict(r), ": ")
	return page.Execute(w, struct {
		*checker.Result
		Word, Verdict string
		Charts        []chart
	}{r, word, rest, charts(r)})
}

// grouped rounds a count, and puts commas between its thousands.
func grouped(n float64) string {
	digits := strconv.FormatFloat(n, 'f', 0, 64)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

func targets(names []string) string {
	const shown = 4
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}
