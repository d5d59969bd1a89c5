package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const (
	maxRulingFileBytes = 64 << 20
	// maxTitleLines is how far down a file its header may be.
	maxTitleLines = 20
	// maxMistakes ends the list of what is wrong with a file.
	maxMistakes = 20
)

// rulingRow is one row of a file of rulings. It names a commitment by subject and id, or else by key.
type rulingRow struct {
	line             int
	subject, id, key string
	// wholeKey has any white space around the key, which may be part of it. So has wholeSubject, if that is a valid id.
	wholeKey, wholeSubject string
	// releasedAt, echoMS, abandonments and reportBy are as in ResolveCommitmentRequest.
	releasedAt, echoMS uint64
	abandonments       *uint64
	reportBy           *timestamppb.Timestamp
	state              tesselv1.CommitmentState
	notStarted         bool
	reason             string
}

// word is empty for a row that has yet to be filled in.
func (r rulingRow) word() string {
	if r.state == 0 {
		return ""
	}
	if r.notStarted {
		return notStarted
	}
	return render.State(r.state)
}

// readRulings reads a CSV file. defaults has the state and reason for rows that give none.
func readRulings(in io.Reader, defaults rulingRow) ([]rulingRow, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), maxRulingFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxRulingFileBytes {
		return nil, fmt.Errorf("it has over %d MiB; split it", maxRulingFileBytes>>20)
	}
	table, header, err := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)))
	if err != nil {
		return nil, err
	}
	var rows []rulingRow
	var mistakes []error
	for len(mistakes) < maxMistakes {
		cells, err := table.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w; put the cell in quotes, and double each quote in it", malformed.StartLine, malformed.Err))
		}
		if err != nil {
			break
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" || slices.Equal(columnNames(cells), header) {
			continue
		}
		row, err := parseRuling(header, cells, defaults)
		row.line, _ = table.FieldPos(0)
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("line %d: %w", row.line, err))
		}
		rows = append(rows, row)
	}
	return rows, errors.Join(mistakes...)
}

// findHeader returns a reader that is just past the row that names the columns. That row also shows the separator.
func findHeader(text string) (*csv.Reader, []string, error) {
	for _, separator := range ",;\t|" {
		table := csv.NewReader(strings.NewReader(text))
		table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace = separator, -1, separator != '\t'
		var titles []title
		for range maxTitleLines {
			cells, err := table.Read() // A title need not be CSV.
			header := columnNames(cells)
			if !slices.Contains(header, "key") && (!slices.Contains(header, "subject") || !slices.Contains(header, "id")) {
				if err == nil {
					line, _ := table.FieldPos(0)
					titles = append(titles, title{line, cells})
				}
				continue
			}
			if err := checkTitles(titles, header); err != nil {
				return nil, nil, err
			}
			for _, name := range []string{"subject", "id", "key", "released_at", "echo_ms", "abandonments", "report_by", "ruling", "reason"} {
				if i := slices.Index(header, name); i >= 0 && slices.Contains(header[i+1:], name) {
					line, _ := table.FieldPos(0)
					return nil, nil, fmt.Errorf("line %d: two columns are named %s", line, name)
				}
			}
			return table, header, nil
		}
	}
	return nil, nil, errors.New("line 1: there is no header; begin with a row of column names such as subject,id,ruling,reason or key,ruling,reason, and save it as CSV in UTF-8")
}

// title is a line above the header.
type title struct {
	line  int
	cells []string
}

// checkTitles refuses one that may be a ruling, as in a sheet that was sorted with its header. A title fills one cell at most.
func checkTitles(titles []title, header []string) error {
	for _, t := range titles {
		filled := slices.DeleteFunc(t.cells, func(cell string) bool { return strings.TrimSpace(cell) == "" })
		hint := len(filled) == 1 && strings.HasPrefix(filled[0], "sep=")
		if !hint && len(filled) >= min(2, len(header)) {
			return fmt.Errorf("line %d: it is above the header, and may be a ruling; move the header to the top, or delete this line", t.line)
		}
	}
	return nil
}

// writeRulings writes the planned rulings so that readRulings gives them back.
func writeRulings(out io.Writer, plan []*ruling) error {
	rows := [][]string{{"subject", "id", "key", "released_at", "abandonments", "ruling", "reason"}}
	restored := slices.ContainsFunc(plan, func(r *ruling) bool { return r.echoMS > 0 })
	if restored {
		rows[0] = append(rows[0], "echo_ms")
	}
	accepted := slices.ContainsFunc(plan, func(r *ruling) bool { return r.reportBy != nil })
	if accepted {
		rows[0] = append(rows[0], "report_by")
	}
	for _, r := range plan {
		if c := r.commitment; r.progress == planned {
			releasedAt := strconv.FormatUint(commitment.RuledRelease(c), 10)
			if r.releasedAt == 0 && commitment.MayFollowADoubt(c) {
				releasedAt = "" // The row is on the first doubt, and only the server can tell whether this is that one.
			}
			abandonments := "0"
			if r.abandonments != nil {
				abandonments = strconv.FormatUint(*r.abandonments, 10)
			} else if c.Abandonments > 0 {
				abandonments = "" // The row may be older than they are.
			}
			row := []string{c.Subject, c.Id, c.IdempotencyKey, releasedAt, abandonments, r.word(), r.reason}
			if restored {
				row = append(row, strconv.FormatUint(r.echoMS, 10))
			}
			if r.reportBy != nil {
				row = append(row, r.reportBy.AsTime().Format(time.RFC3339Nano))
			} else if accepted {
				row = append(row, "")
			}
			rows = append(rows, row)
		}
	}
	return csv.NewWriter(out).WriteAll(rows)
}

func columnNames(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = strings.ToLower(strings.TrimSpace(cell))
	}
	return names
}

func parseRuling(header, cells []string, defaults rulingRow) (rulingRow, error) {
	cell := func(name string) string {
		if i := slices.Index(header, name); i >= 0 && i < len(cells) {
			return strings.TrimSpace(cells[i])
		}
		return ""
	}
	row := rulingRow{subject: cell("subject"), id: cell("id"), key: cell("key"), state: defaults.state, notStarted: defaults.notStarted, reason: cmp.Or(cell("reason"), defaults.reason)}
	if i := slices.Index(header, "key"); row.key != "" {
		row.wholeKey = cells[i]
	}
	if i := slices.Index(header, "subject"); row.subject != "" {
		if _, err := subject.Parse(cells[i]); err == nil {
			row.wholeSubject = cells[i]
		}
	}
	if word := cell("ruling"); word != "" {
		row.state, row.notStarted = parseFinding(word)
	}
	var badRelease, badEcho, badCount, badTime error
	row.reportBy, badTime = parseReportBy(cell("report_by"))
	if text := cell("released_at"); text != "" {
		row.releasedAt, badRelease = strconv.ParseUint(text, 10, 64)
	}
	if text := cell("echo_ms"); text != "" {
		row.echoMS, badEcho = strconv.ParseUint(text, 10, 64)
	}
	if text := cell("abandonments"); text != "" {
		row.abandonments = new(uint64)
		*row.abandonments, badCount = strconv.ParseUint(text, 10, 64)
	}
	// Other columns are ignored, unless one looks like a ruling under another name and disagrees.
	other := slices.IndexFunc(cells[:min(len(cells), len(header))], func(text string) bool {
		state, neverStarted := parseFinding(strings.TrimSpace(text))
		return state.Settled() && (state != row.state || neverStarted != row.notStarted)
	})
	switch {
	case !utf8.ValidString(row.subject + row.id + row.key + row.reason):
		return row, errors.New("it is not UTF-8; save the file as CSV UTF-8")
	case len(cells) > len(header) && strings.TrimSpace(strings.Join(cells[len(header):], "")) != "":
		return row, fmt.Errorf("it has %d cells, and the header %d; put quotes around a cell that holds the separator", len(cells), len(header))
	case row.key == "" && (row.subject == "" || row.id == ""):
		return row, errors.New("it needs a subject and an id, or a key")
	case badRelease != nil:
		return row, fmt.Errorf("released_at must be a position, not %.50q", cell("released_at"))
	case badEcho != nil:
		return row, fmt.Errorf("echo_ms must be a whole number, not %.50q", cell("echo_ms"))
	case badTime != nil:
		return row, badTime
	case badCount != nil:
		return row, fmt.Errorf("abandonments must be a whole number, not %.50q", cell("abandonments"))
	case cell("ruling") != "" && !row.state.Settled():
		return row, fmt.Errorf("the ruling must be %s, not %.50q", rulingNames, cell("ruling"))
	// A blank among other rulings is more likely undecided than meant to take the default.
	case cell("ruling") == "" && slices.Contains(header, "ruling"):
		return row, errors.New("its ruling is empty; fill it in, or delete the row")
	case !row.state.Settled():
		return row, errors.New("it has no ruling; add a column named ruling, or give fulfilled or cancelled on the command line")
	case defaults.state != 0 && row.word() != defaults.word():
		return row, fmt.Errorf("it says %s, and the command line says otherwise", cell("ruling"))
	case other >= 0 && !slices.Contains(header, "ruling"):
		return row, fmt.Errorf("its column %s says %s; if that is the ruling, name the column ruling", header[other], cells[other])
	case row.reason == "":
		return row, errors.New("it has no reason; fill in a column named reason, or give --reason")
	case len(row.reason) > limits.ReasonBytes:
		return row, fmt.Errorf("its reason has %d bytes; the limit is %d", len(row.reason), limits.ReasonBytes)
	case row.subject != "" && row.wholeSubject == "":
		_, err := subject.Parse(row.subject)
		return row, err
	}
	return row, nil
}

// parseReportBy gives nil for no text.
func parseReportBy(text string) (at *timestamppb.Timestamp, _ error) {
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil {
		at = timestamppb.New(parsed)
	} else if text != "" {
		return nil, fmt.Errorf("report_by must be a time such as 2027-01-09T10:42:00.125Z, not %.50q", text)
	}
	return at, nil
}
