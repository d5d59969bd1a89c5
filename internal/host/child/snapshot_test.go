package child

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// release has a kind as change leaves it.
func release(t *testing.T, build string, change func(*kindDefinition)) kind.Kind {
	d := kindDefinition{
		Name: "k", Version: 1, Initial: `{"customs":{"office":"NL","seal":1},"boxes":[],"gone":0}`,
		Events: []form{{Name: "held", Version: 1, Code: "a"}},
	}
	change(&d)
	hosted, err := (&App{description: &description{Build: build}}).defineKind(d)
	require.NoError(t, err)
	return hosted.Kind
}

func unchanged(*kindDefinition) {}

func TestASnapshotOfOtherCodeIsPassedOver(t *testing.T) {
	s := release(t, "a", unchanged).New().(*state)
	s.set(`{"customs":{"office":"NL"},"boxes":[{}]}`)
	_, data, err := s.Snapshot()
	require.NoError(t, err)
	_, err = release(t, "a", unchanged).Restore(1, data)
	require.NoError(t, err)
	_, err = release(t, "b", unchanged).Restore(1, data)
	assert.Error(t, err, "another build")

	for name, change := range map[string]func(*kindDefinition){
		"a nested field":        func(d *kindDefinition) { d.Initial = strings.Replace(d.Initial, `"seal"`, `"held":false,"seal"`, 1) },
		"another initial value": func(d *kindDefinition) { d.Initial = strings.Replace(d.Initial, "NL", "BE", 1) },
		"a changed event":       func(d *kindDefinition) { d.Events[0].Code = "b" },
		"changed and renamed":   func(d *kindDefinition) { d.Events[0] = form{"kept", []string{"held"}, 1, nil, "b"} },
		"an event's version":    func(d *kindDefinition) { d.Events[0].Version, d.Events[0].Upgrades = 2, []uint32{1} },
		"the kind's version":    func(d *kindDefinition) { require.NoError(t, json.Unmarshal([]byte(`{"version":2,"upgrades":[1]}`), d)) },
	} {
		assert.NotPanics(t, func() { _, err = release(t, "a", change).Restore(1, data) }, "%s: no child is asked", name)
		assert.Error(t, err, name)
	}

	_, tail, _ := bytes.Cut(data, trailerMark)
	var dropped []string
	_ = json.Unmarshal(tail, &dropped)
	require.Contains(t, dropped, "gone", "as version 5 reads it")
}

func TestASnapshotThatNamesNoCodeIsPassedOver(t *testing.T) {
	k := release(t, "a", func(d *kindDefinition) { d.Initial = `{"held":false}` })
	for _, data := range []string{`{"held":false}`, "{}\x00[\"held\"]"} {
		_, err := k.Restore(1, []byte(data))
		require.Error(t, err)
	}
}

func TestASnapshotIsPassedOverIfAFileThatWasLoadedLateHasChanged(t *testing.T) {
	first, tariff := startFake(t), filepath.Join(t.TempDir(), "tariff")
	snapshot := func(s kind.State) []byte {
		_, data, err := s.Snapshot()
		require.NoError(t, err)
		return data
	}
	restore := func(price string, data []byte) (kind.State, error) {
		require.NoError(t, os.WriteFile(tariff, []byte(price), 0o600))
		next, err := Start(Config{Path: first.Path, Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		t.Cleanup(next.Close)
		return next.Kinds()[0].Kind.Restore(1, data)
	}
	require.NoError(t, os.WriteFile(tariff, []byte("1"), 0o600))
	require.Equal(t, "6b86b273ff34fce1", hashOf(tariff), "as in the SDK's test")
	s := first.Kinds()[0].Kind.New()
	require.NoError(t, s.Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: []byte(tariff)}))
	data := snapshot(s)

	_, err := restore("10", data)
	require.Error(t, err)
	s, err = restore("1", data)
	require.NoError(t, err)
	_, err = restore("10", snapshot(s))
	require.Error(t, err, "a host that never loaded the file has passed the state on")
}

func TestAHostEndsIfItsChildrenLoadTwoFormsOfAFile(t *testing.T) {
	app, tariff := startFake(t), filepath.Join(t.TempDir(), "tariff")
	load := func(price string) error {
		require.NoError(t, os.WriteFile(tariff, []byte(price), 0o600))
		s := app.Kinds()[0].Kind.New()
		require.NoError(t, s.Apply(1, &tesselv1.Event{Type: "e", Version: 1, Data: []byte(tariff)}))
		_, _, err := s.Snapshot()
		return err
	}
	require.NoError(t, load("1"))
	require.ErrorIs(t, load("10"), errNoChild)
	require.ErrorIs(t, <-app.Failed(), errChanged)
}

func TestASnapshotThatDependsOnTooManyFilesServesOnlyItsProcess(t *testing.T) {
	late := lateFiles{folder: t.TempDir()}
	for i := range mostLateFiles + 1 {
		require.NoError(t, late.add(fileHashes{strconv.Itoa(i): ""}))
	}
	require.Len(t, late.all(), 1)
	require.True(t, late.adopt(late.all()))
	require.False(t, late.adopt(fileHashes{".": "another process's"}))
}
