package verify

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const job = "yard/job/é 1"

// journal has five entries. Those from a position on are of another history.
func journal(forgedFrom uint64) (links []*tesselv1.JournalEntry) {
	hash := chain.Origin(job)
	for position := uint64(1); position <= 5; position++ {
		entry := &tesselv1.Entry{Position: position, Events: []*tesselv1.Event{{Type: "paid", Data: []byte(`{ "sum": 10, "to": "<é>" }`)}, {Data: []byte{0xff}}, {Data: []byte(`{"note":"\ud800"}`)}}}
		if position >= forgedFrom {
			entry.Epoch = 9
		}
		raw := pb.Encode(entry)
		hash = chain.Next(hash, raw)
		links = append(links, &tesselv1.JournalEntry{Entry: entry, Hash: slices.Clone(hash[:]), Raw: raw})
	}
	return links
}

func export(t testing.TB, links []*tesselv1.JournalEntry) []string {
	title, err := json.Marshal(NewTitle(Head{Subject: job, Position: 5, Hash: links[4].Hash}))
	require.NoError(t, err)
	lines := []string{string(title)}
	for _, link := range links {
		line, err := apijson.Marshal(link)
		require.NoError(t, err)
		lines = append(lines, string(line))
	}
	return lines
}

func TestAFileIsWholeHoweverItWasSaved(t *testing.T) {
	links := journal(9)
	plain := strings.Join(export(t, links), "\n") + "\n"
	windows := strings.ReplaceAll(plain, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	require.NoError(t, err)
	for name, file := range map[string]string{
		"plain": plain, "CRLF": windows, "BOM": "\uFEFF" + windows, "UTF-16": wide, "no last newline": strings.TrimSpace(plain),
		"blank lines": "\n" + strings.ReplaceAll(plain, "\n", " \n\t\n"),
		"rewritten":   strings.ReplaceAll(plain, `{"sum":10,"to":"<é>"}`, `{"to": "\u003c\u00e9>", "sum": 10}`),
	} {
		head, err := File(strings.NewReader(file))
		require.NoError(t, err, name)
		require.Equal(t, Head{Subject: job, Position: 5, Hash: links[4].Hash}, head, name)
	}
}

func TestTheFirstBadPositionIsNamed(t *testing.T) {
	good, forged := export(t, journal(9)), export(t, journal(3))
	with := func(line int, text string) []string { return slices.Replace(slices.Clone(good), line, line+1, text) }
	for _, test := range []struct {
		reason         string
		lines          []string
		position, line int
	}{
		{"readable form differs", with(3, strings.Replace(good[3], `"sum":10`, `"sum":11`, 1)), 3, 4},
		{"readable form differs", with(3, strings.Replace(good[3], `"sum":10`, `"sum":11,"sum":10`, 1)), 3, 4},
		{"readable form differs", with(3, strings.Replace(good[3], `"note":"\ud800"`, `"note":"\ud801"`, 1)), 3, 4},
		{"nothing else", with(3, `{"entry":{},`+good[3][1:]), 3, 4},
		{"nothing else", with(3, `{"entry":{},`+strings.Replace(good[3][1:], "entry", "Entry", 1)), 3, 4},
		{"raw bytes are missing", with(2, `{"entry":{},"hash":null,"raw":null}`), 2, 3},
		{"hash does not follow", with(3, forged[3]), 4, 5},
		{"hash does not follow", with(0, strings.Replace(good[0], "job", "jab", 1)), 1, 2},
		{"entry 3 is in its place", slices.Delete(slices.Clone(good), 2, 3), 2, 3},
		{"entry 2 is in its place", slices.Insert(slices.Clone(good), 2, good[2]), 3, 4},
		{"cut short", with(5, good[5][:40]), 5, 6},
		{"should go on to 5", good[:4], 4, 0},
		{"goes on", append(slices.Clone(good), good[5]), 6, 7},
		{"another hash", append([]string{good[0]}, forged[1:]...), 5, 0},
		{"over the limit", with(2, strings.Repeat("x", maxLineBytes+1<<20)), 2, 3},
	} {
		_, err := File(strings.NewReader(strings.Join(test.lines, "\n")))
		broken, ok := errors.AsType[*Break](err)
		require.True(t, ok, "%s: %v", test.reason, err)
		require.Contains(t, broken.Reason, test.reason)
		require.Equal(t, fmt.Sprint(test.position, test.line), fmt.Sprint(broken.Position, broken.Line), test.reason)
	}
}

func TestWhatCannotBeReadIsNotCalledBroken(t *testing.T) {
	good := export(t, journal(9))
	for want, file := range map[string]io.Reader{
		"does not start":     strings.NewReader(""),
		"export writes":      strings.NewReader(good[1]),
		"has format 4":       strings.NewReader(`{"tessel_journal":4}`),
		"once each":          strings.NewReader(`{"position":"9",` + strings.Join(good, "\n")[1:]),
		"not site/kind/name": strings.NewReader(`{"tessel_journal":1}`),
		"disk failed":        io.MultiReader(strings.NewReader(good[0]+"\n"+good[1][:9]), iotest.ErrReader(errors.New("disk failed"))),
	} {
		_, err := File(file)
		require.ErrorContains(t, err, want)
		require.NotErrorAs(t, err, new(*Break))
	}
}

func TestAnExportByAnEarlierReleaseIsWhole(t *testing.T) {
	raw := pb.Encode(&tesselv1.Entry{Position: 1, NewForm: true, Events: []*tesselv1.Event{{Type: "paid", Data: []byte(`{ "new_form": 1 }`)}},
		Commitments: []*tesselv1.CommitmentChange{{Id: "c", Change: &tesselv1.CommitmentChange_Settle{Settle: &tesselv1.Settlement{Basis: tesselv1.Basis_KEY_CLOSED}}}}})
	hash := chain.Next(chain.Origin(job), raw)
	check := func(format int, data, basis, more string) error {
		title, err := json.Marshal(Title{format, Head{job, 1, hash[:], nil}})
		require.NoError(t, err)
		_, err = File(strings.NewReader(fmt.Sprintf(`%s
			{"entry":{"position":"1","events":[{"type":"paid","data":%s}],"commitments":[{"id":"c","settle":{"basis":%s}}]%s},"hash":%q,"raw":%q}`,
			title, data, basis, more, base64.StdEncoding.EncodeToString(hash[:]), base64.StdEncoding.EncodeToString(raw))))
		return err
	}
	require.NoError(t, check(1, `{"new_form":1}`, `5`, ``))
	require.NoError(t, check(1, `{"new_form":1}`, `"KEY_CLOSED"`, `,"new_form":true`))
	for _, err := range []error{check(2, `{"new_form":1}`, `5`, ``), check(1, `{}`, `5`, ``), check(1, `{"new_form":1}`, `4`, ``), check(1, `{"new_form":1}`, `5`, `,"new_form":false`)} {
		require.ErrorContains(t, err, "readable form differs")
	}
}

func TestAnExportByVersion4MayLackOnlyTheFieldsOfVersion5(t *testing.T) {
	open := &tesselv1.CommitmentChange_Open{Open: &tesselv1.Promise{Action: "lift", Destination: "north"}}
	raw := pb.Encode(&tesselv1.Entry{Position: 1, Commitments: []*tesselv1.CommitmentChange{{Id: "c", Change: open}}})
	hash := chain.Next(chain.Origin(job), raw)
	check := func(format int, promise string) error {
		title, err := json.Marshal(Title{format, Head{job, 1, hash[:], nil}})
		require.NoError(t, err)
		_, err = File(strings.NewReader(fmt.Sprintf(`%s
			{"entry":{"position":"1","commitments":[{"id":"c","open":%s}]},"hash":%q,"raw":%q}`,
			title, promise, base64.StdEncoding.EncodeToString(hash[:]), base64.StdEncoding.EncodeToString(raw))))
		return err
	}
	require.NoError(t, check(2, `{"action":"lift"}`))
	require.NoError(t, check(3, `{"action":"lift","destination":"north"}`))
	for _, err := range []error{check(3, `{"action":"lift"}`), check(2, `{}`), check(2, `{"action":"lift","destination":"south"}`)} {
		require.ErrorContains(t, err, "readable form differs")
	}
}

func TestAServersEntryMustShowWhatWasHashed(t *testing.T) {
	c, links := NewChain(job), journal(9)
	require.NoError(t, c.Add(links[0]))
	links[1].Entry.Events[0].Type = "unpaid"
	require.ErrorContains(t, c.Add(links[1]), "breaks at position 2: its readable form")
}

func FuzzFile(f *testing.F) {
	links := journal(9)
	lines := export(f, links)
	f.Add(strings.Join(lines[1:], "\n"))
	f.Fuzz(func(t *testing.T, entries string) {
		if head, err := File(strings.NewReader(lines[0] + "\n" + entries)); err == nil {
			require.Equal(t, links[4].Hash, head.Hash)
			require.GreaterOrEqual(t, strings.Count(entries, "\n"), 4)
		}
	})
}
