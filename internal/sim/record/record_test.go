package record_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

var step = record.StepID{Subject: 70000, Stream: 3, Seq: 1 << 31}

// everyKind has no zero field, so that a field left out of the format shows.
var everyKind = []record.Item{
	&record.History{Subject: 1, Steps: 2, Commits: 3, Sum: 1 << 63},
	&record.Sent{Step: step, Meant: 1.8e18, At: 1.8e18 + 5, Events: record.Tally{Count: 2, Hash: 3}, Commit: true, Onboard: true},
	&record.Answer{Step: step, At: 9, Status: record.Refused, Position: 4, Epoch: 5, Result: 6, Code: "expired"},
	&record.Synced{Subject: 1, At: -2, Position: 3, Hash: []byte("hash")},
	&record.Read{Reader: 1, Subject: 2, At: 3, Replay: true, Head: 4, Entries: []record.Seen{{Position: 5, Content: 6}}, Last: true},
	&record.Glance{Subject: 1, Began: 2, At: 3, Head: 4},
	&record.Action{At: 1, Step: step, Key: "k", Commitment: "c", Epoch: 2, TurnedAway: true},
	&record.Fault{Hit: 1, At: 2, Verb: "kill", Targets: []string{"a", "b"}, Subjects: []uint32{3}, Offline: []uint32{4}, LosesDisk: true},
	&record.Lifted{Hit: 1, At: 2},
	&record.Placement{Server: "s", Subjects: []uint32{1, 2}},
	&record.Drained{Server: "s", At: 1},
	&record.MachineUse{From: 1, To: 2, Cores: 3, Busy: 4, Withheld: 5, Servers: 6, Tractors: 7, Callers: 8, Flushes: []time.Duration{9, 10}},
	&record.Usage{Server: "s", CPU: 1, PeakBytes: 2, Flush: 3},
	&record.Journal{Subject: 1, Began: 2, Entries: []record.Link{{Raw: []byte("raw"), Hash: []byte("hash")}}, Complete: true},
	&record.Commitment{Subject: 1, Raw: []byte("raw")},
	&record.Expired{Subject: 1, Through: 2},
	&record.Audited{At: 1},
}

func writeEveryKind(t *testing.T, rec *record.Record, part record.Part) {
	w, err := rec.Create(part.Name, part.Role)
	require.NoError(t, err)
	for _, item := range everyKind {
		w.Write(item)
	}
	require.NoError(t, w.Close())
}

// scanEveryKind requires that the part holds a prefix of everyKind.
func scanEveryKind(t *testing.T, rec *record.Record, part record.Part) (count int, torn bool, err error) {
	torn, err = rec.Scan(part, func(item record.Item) error {
		require.Equal(t, everyKind[count], item)
		count++
		return nil
	})
	return count, torn, err
}

func TestRoundTrip(t *testing.T) {
	for _, rec := range []*record.Record{record.Memory(), record.Dir(filepath.Join(t.TempDir(), "new"))} {
		manifest := record.Manifest{Name: "n", Scenario: []byte("\xff"), Subjects: []string{"a/b/c"}, Start: 1.8e18 + 1, Duration: 2, Skew: 3}
		require.NoError(t, rec.SaveManifest(manifest))
		loaded, err := rec.Manifest()
		require.NoError(t, err)
		require.Equal(t, manifest, loaded)

		part := record.Part{Name: "load.1", Role: record.Live}
		writeEveryKind(t, rec, part)
		_, err = rec.Create(part.Name, part.Role)
		require.ErrorIs(t, err, os.ErrExist)
		parts, err := rec.Parts()
		require.NoError(t, err)
		require.Equal(t, []record.Part{part}, parts)
		count, torn, err := scanEveryKind(t, rec, part)
		require.NoError(t, err)
		require.False(t, torn)
		require.Len(t, everyKind, count)
	}
}

func TestEveryCutIsTornAndEveryFlippedByteIsAnError(t *testing.T) {
	folder, part := t.TempDir(), record.Part{Name: "tractor", Role: record.Mortal}
	rec, path := record.Dir(folder), filepath.Join(folder, "tractor.mortal")
	writeEveryKind(t, rec, part)
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	var counts []int
	for i := range whole {
		require.NoError(t, os.WriteFile(path, whole[:i], 0o600))
		count, torn, err := scanEveryKind(t, rec, part)
		require.NoError(t, err)
		require.True(t, torn)
		counts = append(counts, count)

		damaged := slices.Clone(whole)
		damaged[i] ^= 2
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, _, err = scanEveryKind(t, rec, part)
		require.Error(t, err, "byte %d", i)
	}
	require.Len(t, slices.Compact(counts), len(everyKind)+1, "each item is a block of its own")
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	folder := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(folder, "manifest.json"), []byte(`{"version": 9}`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "a.live"), []byte("tessel-record\x09"), 0o600))
	_, err := record.Dir(folder).Manifest()
	require.ErrorContains(t, err, "format version 9")
	_, _, err = scanEveryKind(t, record.Dir(folder), record.Part{Name: "a", Role: record.Live})
	require.ErrorContains(t, err, "format version 9")
}

func TestConcurrentWritesFillManyBlocks(t *testing.T) {
	rec := record.Memory()
	w, err := rec.Create("load", record.Live)
	require.NoError(t, err)
	var group sync.WaitGroup
	for subject := range uint32(4) {
		group.Go(func() {
			for seq := range uint32(10_000) {
				w.Write(&record.Sent{Step: record.StepID{Subject: subject, Seq: seq}, Meant: record.Time(seq)})
			}
		})
	}
	group.Wait()
	require.NoError(t, w.Close())
	var next [4]uint32
	_, err = rec.Scan(record.Part{Name: "load", Role: record.Live}, func(item record.Item) error {
		sent := item.(*record.Sent)
		if want := next[sent.Step.Subject]; sent.Step.Seq != want || sent.Meant != record.Time(want) {
			return fmt.Errorf("got %+v in place of step %d", sent, want)
		}
		next[sent.Step.Subject]++
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, [4]uint32{10_000, 10_000, 10_000, 10_000}, next)
}

func TestPayloadsAndOrdersCarryTheirStep(t *testing.T) {
	for size := range 40 {
		payload := record.AppendPayload([]byte("x"), step, 0, size)[1:]
		require.Len(t, payload, max(size, record.TagBytes))
		id, ok := record.Tag(payload)
		require.True(t, ok)
		require.Equal(t, step, id)
	}
	require.NotEqual(t, record.AppendPayload(nil, step, 0, 20), record.AppendPayload(nil, step, 1, 20))
	order, ok := record.ParseOrder(record.Order{Step: step, Takes: 5}.Marshal())
	require.True(t, ok)
	require.Equal(t, record.Order{Step: step, Takes: 5}, order)
}

func TestTallyDependsOnOrder(t *testing.T) {
	var ab, ba record.Tally
	ab.Add([]byte("a"))
	ab.Add([]byte("b"))
	ba.Add([]byte("b"))
	ba.Add([]byte("a"))
	require.NotEqual(t, ab.Reply(), ba.Reply())
}

func TestAnswerOfTellsFinalFromRetryable(t *testing.T) {
	refused := func(retryMS uint32) record.Status {
		return record.AnswerOf(step, 1, &tesselv1.Receipt{Status: tesselv1.Status_REFUSED, Refusal: &tesselv1.Refusal{Code: "c", RetryAfterMs: retryMS}}).Status
	}
	require.Equal(t, []record.Status{record.Refused, record.Retry}, []record.Status{refused(0), refused(10)})
}
