package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestFilesOfRulingsAreReadAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key\truling\treason\r\n\r\nK-1\tfulfilled\tKöln, gate 4\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"a blank line":  "key,ruling,reason\n\nK-1,fulfilled,\"Köln, gate 4\"",
		"a spreadsheet": "\ufeffKey;Ruling;Reason;Note\r\n;;;\r\nK-1;Fulfilled;Köln, gate 4;seen\r\n;;;\r\n",
		"a title":       "Doubts of \"Monday\"\rreason | key | ruling\rKöln, gate 4 | K-1 | FULFILLED\r",
		"a hint":        "sep=;\nkey;ruling;reason\nK-1;fulfilled;Köln, gate 4\nkey;ruling;reason\n",
		"UTF-16":        utf16,
	} {
		rows, err := readRulings(strings.NewReader(text), rulingRow{})
		require.NoError(t, err, name)
		require.Equal(t, "K-1", strings.TrimSpace(rows[0].wholeKey), name)
		require.Equal(t, []rulingRow{{line: 3, key: "K-1", wholeKey: rows[0].wholeKey, state: tesselv1.CommitmentState_FULFILLED, reason: "Köln, gate 4"}}, rows, name)
	}
}

func TestAMistakeInAFileOfRulingsIsNamedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                                             "line 1: there is no header",
		"yard/log/a,1,cancelled\n":                     "line 1: there is no header",
		"key,ruling,ruling\n":                          "line 1: two columns are named ruling",
		"key,ruling\n\nK-1,\n":                         "line 3: its ruling is empty",
		"key,ruling\nK-1,open\n":                       `line 2: the ruling must be fulfilled, cancelled or not-started, not "open"`,
		"key,ruling\nK-1,fulfilled\n":                  "line 2: it says fulfilled, and the command line says otherwise",
		"key,state\nK-1,fulfilled\n":                   "line 2: its column state says fulfilled",
		"key,reason\nK-1,K\xf6ln\n":                    "line 2: it is not UTF-8",
		"key,reason\nK-1,gate 4, north\n":              "line 2: it has 3 cells, and the header 2",
		"key,reason\nK-1,\"open\nK-2,a\n":              "line 2: extraneous or missing",
		"key\nK-1\n":                                   "line 2: it has no reason",
		"subject,id\nyard/log/a,\n":                    "line 2: it needs a subject and an id, or a key",
		"K-1,seen\nkey,reason\nK-2,seen\n":             "line 1: it is above the header",
		"key,reason\nK-1," + strings.Repeat("x", 9000): "line 2: its reason has 9000 bytes",
		"subject,id,reason\na,1,b\n":                   "line 2: ",
	} {
		_, err := readRulings(strings.NewReader(text), rulingRow{state: tesselv1.CommitmentState_CANCELLED})
		require.ErrorContains(t, err, want, text)
	}
}

func TestASavedPlanKeepsAKeysWhiteSpace(t *testing.T) {
	c := &tesselv1.Commitment{Subject: "yard/log/a", Id: "1", IdempotencyKey: "yard/k/K-1 ", State: tesselv1.CommitmentState_IN_DOUBT}
	var file strings.Builder
	require.NoError(t, writeRulings(&file, []*ruling{{rulingRow: rulingRow{state: tesselv1.CommitmentState_FULFILLED, reason: "seen"}, commitment: c, progress: planned}}))
	rows, err := readRulings(strings.NewReader(file.String()), rulingRow{})
	require.NoError(t, err)
	again := &ruling{rulingRow: rows[0]}
	again.plan(c)
	require.Equal(t, planned, again.progress, again.why)
}

func TestASavedPlanDoesNotMoveARowToAReleaseThatMayBeALaterOne(t *testing.T) {
	c := &tesselv1.Commitment{Subject: "a/b/c", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, OpenedAt: 1, Release: &tesselv1.Release{Position: 5}}
	for _, named := range []uint64{0, 5} {
		row := &ruling{rulingRow: rulingRow{state: tesselv1.CommitmentState_CANCELLED, reason: "r", releasedAt: named}}
		row.plan(c)
		var saved bytes.Buffer
		require.NoError(t, writeRulings(&saved, []*ruling{row}))
		rows, err := readRulings(&saved, rulingRow{})
		require.NoError(t, err)
		require.Equal(t, named, rows[0].releasedAt)
	}
}

func TestASavedPlanNamesTheRestoreThatItSaw(t *testing.T) {
	c := &tesselv1.Commitment{Subject: "a/b/c", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, OpenedAt: 1, EchoMs: 70_000}
	row := &ruling{rulingRow: rulingRow{state: tesselv1.CommitmentState_CANCELLED, reason: "r", echoMS: c.EchoMs}}
	row.plan(c)
	var saved bytes.Buffer
	require.NoError(t, writeRulings(&saved, []*ruling{row}))
	rows, err := readRulings(&saved, rulingRow{})
	require.NoError(t, err)
	for echoMS, want := range map[uint64]progress{70_000: planned, 90_000: failed} {
		c.EchoMs, row = echoMS, &ruling{rulingRow: rows[0]}
		row.plan(c)
		require.Equal(t, want, row.progress)
	}
}

func TestASavedPlanCancelsNothingAfterAnAbandonment(t *testing.T) {
	c := &tesselv1.Commitment{Subject: "a/b/c", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, OpenedAt: 1}
	row := &ruling{rulingRow: rulingRow{state: tesselv1.CommitmentState_CANCELLED, reason: "r"}}
	row.plan(c)
	var saved bytes.Buffer
	require.NoError(t, writeRulings(&saved, []*ruling{row}))
	rows, err := readRulings(&saved, rulingRow{})
	require.NoError(t, err)
	for abandonments, want := range []progress{planned, failed} {
		c.Abandonments, row = uint64(abandonments), &ruling{rulingRow: rows[0]}
		row.plan(c)
		require.Equal(t, want, row.progress)
	}
}

func TestSavingARowAgainGivesItNoAbandonmentsThatItDidNotName(t *testing.T) {
	row := &ruling{rulingRow: rulingRow{state: tesselv1.CommitmentState_CANCELLED, reason: "r"}}
	row.plan(&tesselv1.Commitment{Subject: "a/b/c", Id: "1", State: tesselv1.CommitmentState_IN_DOUBT, OpenedAt: 1, Abandonments: 1})
	var saved bytes.Buffer
	require.NoError(t, writeRulings(&saved, []*ruling{row}))
	rows, err := readRulings(&saved, rulingRow{})
	require.NoError(t, err)
	require.Nil(t, rows[0].abandonments)
}
