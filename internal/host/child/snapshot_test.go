package child

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
