package child

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func kindWith(t *testing.T, initial string, events ...form) kind.Kind {
	hosted, err := (&App{description: new(description)}).defineKind(kindDefinition{Name: "k", Initial: initial, Version: 1, Events: events})
	require.NoError(t, err)
	return hosted.Kind
}

func TestASnapshotOfOtherCodeIsPassedOver(t *testing.T) {
	const initial = `{"customs":{"office":"NL","seal":1},"boxes":[],"gone":0}`
	held := form{Name: "held", Version: 1, Code: "a"}
	s := kindWith(t, initial, held).New().(*state)
	s.set(`{"customs":{"office":"NL"},"boxes":[{}]}`)
	_, data, err := s.Snapshot()
	require.NoError(t, err)
	for name, c := range map[string]struct {
		later  kind.Kind
		usable bool
	}{
		"the same":              {kindWith(t, initial, held), true},
		"a new event":           {kindWith(t, initial, held, form{Name: "freed", Version: 1, Code: "b"}), true},
		"a renamed event":       {kindWith(t, initial, form{Name: "kept", Aliases: []string{"held"}, Version: 1, Code: "a"}), true},
		"a nested field":        {kindWith(t, `{"customs":{"office":"NL","seal":1,"held":false},"boxes":[],"gone":0}`, held), false},
		"another initial value": {kindWith(t, `{"customs":{"office":"BE","seal":1},"boxes":[],"gone":0}`, held), false},
		"a changed event":       {kindWith(t, initial, form{Name: "held", Version: 1, Code: "b"}), false},
		"changed and renamed":   {kindWith(t, initial, form{Name: "kept", Aliases: []string{"held"}, Version: 1, Code: "b"}), false},
	} {
		_, err := c.later.Restore(1, data)
		require.Equal(t, c.usable, err == nil, "%s: %v", name, err)
	}

	_, tail, _ := bytes.Cut(data, trailerMark)
	var dropped []string
	_ = json.Unmarshal(tail, &dropped)
	require.Contains(t, dropped, "gone", "as version 5 reads it")
}

func TestASnapshotThatNamesNoCodeNeedsEveryNestedField(t *testing.T) {
	k := kindWith(t, `{"customs":{"papers":{"held":false}},"job":{"id":0}}`)
	_, err := k.Restore(1, []byte(`{"customs":{"papers":{"held":true}},"job":null}`))
	require.NoError(t, err)
	_, err = k.Restore(1, []byte(`{"customs":{"papers":{}},"job":null}`))
	require.ErrorContains(t, err, `"customs"`)
}
