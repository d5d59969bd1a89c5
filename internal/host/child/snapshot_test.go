package child

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// release has a kind as change leaves it.
func release(t *testing.T, build string, change func(*kindDefinition)) kind.Hosted {
	d := kindDefinition{
		Name: "k", Version: 1, Initial: `{"customs":{"office":"NL","seal":1},"boxes":[],"gone":0}`,
		Events: []form{{Name: "held", Version: 1, Code: "a"}},
	}
	change(&d)
	hosted, err := (&App{description: &description{Build: build}}).defineKind(d)
	require.NoError(t, err)
	return hosted
}

func unchanged(*kindDefinition) {}

func TestASnapshotOfOtherCodeIsPassedOver(t *testing.T) {
	first := release(t, "a", unchanged)
	s := first.Kind.New().(*state)
	s.set(`{"customs":{"office":"NL"},"boxes":[{}]}`)
	_, data, err := s.Snapshot()
	require.NoError(t, err)
	passesOver := func(next kind.Hosted) bool {
		_, err := next.Kind.Restore(1, data)
		return err != nil || next.Maker != first.Maker && next.OtherApply(&tesselv1.Snapshot{Position: 300, Data: data})
	}
	require.Equal(t, first.Maker, release(t, "a", unchanged).Maker)
	require.False(t, passesOver(release(t, "a", unchanged)))

	long := &tesselv1.Snapshot{Position: kind.ShortJournal + 1, Data: data}
	require.False(t, release(t, "a", unchanged).OtherApply(long), "only a package has changed")
	require.True(t, release(t, "b", unchanged).OtherApply(long), "a function that an apply calls may have changed")

	for name, next := range map[string]kind.Hosted{
		"another build": release(t, "b", unchanged),
		"a new event":   release(t, "a", func(d *kindDefinition) { d.Events = append(d.Events, form{Name: "freed", Version: 1}) }),
	} {
		assert.NotEqual(t, first.Maker, next.Maker, "%s: its host compares the snapshot with a replay", name)
		assert.False(t, passesOver(next), name)
	}
	for name, change := range map[string]func(*kindDefinition){
		"a nested field":        func(d *kindDefinition) { d.Initial = strings.Replace(d.Initial, `"seal"`, `"held":false,"seal"`, 1) },
		"another initial value": func(d *kindDefinition) { d.Initial = strings.Replace(d.Initial, "NL", "BE", 1) },
		"a changed event":       func(d *kindDefinition) { d.Events[0].Code = "b" },
		"changed and renamed":   func(d *kindDefinition) { d.Events[0] = form{"kept", []string{"held"}, 1, nil, "b"} },
		"an event's version":    func(d *kindDefinition) { d.Events[0].Version, d.Events[0].Upgrades = 2, []uint32{1} },
		"the kind's version":    func(d *kindDefinition) { require.NoError(t, json.Unmarshal([]byte(`{"version":2,"upgrades":[1]}`), d)) },
	} {
		assert.True(t, passesOver(release(t, "a", change)), name)
	}
}

func TestASnapshotThatNamesNoCodeIsPassedOver(t *testing.T) {
	k := release(t, "a", func(d *kindDefinition) { d.Initial = `{"held":false}` }).Kind
	for _, data := range []string{`{"held":false}`, "{}\x00[\"held\"]"} {
		_, err := k.Restore(1, []byte(data))
		require.Error(t, err)
	}
}

func TestASnapshotOfVersion6IsReadIfItsEventsAreTheSame(t *testing.T) {
	data := []byte("{}\x00" + `["gone",{"build":"a","kind":"508c8fbbab3aa11d","late":{"tariff":""}}]`)
	_, err := release(t, "b", unchanged).Kind.Restore(1, data)
	require.NoError(t, err)
	_, err = release(t, "a", func(d *kindDefinition) { d.Events[0].Code = "b" }).Kind.Restore(1, data)
	require.Error(t, err)
}

func TestAnAppsHashCoversAllThatItMayLoad(t *testing.T) {
	hash := func(changed string) uint64 {
		root := t.TempDir()
		write := func(path, text string) {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
		}
		for _, path := range []string{"yard/package.json", "yard/dist/app.js", "yard/tariff.json", "yard/node_modules/fees/index.js", "shared/rule.js", "yard/other/LOCK"} {
			write(path, "1")
		}
		write("yard/data/spool", "1")
		require.NoError(t, os.Symlink("../../shared", filepath.Join(root, "yard/node_modules/shared")))
		require.NoError(t, os.Symlink("..", filepath.Join(root, "yard/dist/up")))
		write(changed, "2")
		sum, err := hashApp(filepath.Join(root, "yard/dist/app.js"), true, filepath.Join(root, "yard/data"))
		require.NoError(t, err)
		return sum
	}
	first := hash("elsewhere")
	for _, path := range []string{"yard/dist/app.js", "yard/tariff.json", "yard/tariffs/new.csv", "yard/node_modules/fees/index.js", "shared/rule.js", "node_modules/hoisted/index.js"} {
		assert.NotEqual(t, first, hash(path), path)
	}
	for _, path := range []string{"yard/data/spool", "yard/other/log", "yard/host.log", "yard/.git/index"} {
		assert.Equal(t, first, hash(path), path)
	}
}

func TestABeginningIsReadByAnyCodeWhoseStateHasItsShape(t *testing.T) {
	_, data, err := release(t, "a", unchanged).Kind.New().Snapshot()
	require.NoError(t, err)
	begin := func(change func(*kindDefinition)) error {
		_, err := release(t, "b", change).Kind.(kind.Beginner).Begin(1, data)
		return err
	}
	require.NoError(t, begin(func(d *kindDefinition) { d.Events[0].Code, d.Initial = "b", strings.Replace(d.Initial, "NL", "BE", 1) }))
	require.ErrorContains(t, begin(func(d *kindDefinition) { d.Initial = strings.Replace(d.Initial, `"seal"`, `"held":false,"seal"`, 1) }), "raise the kind's version")
	needs := kind.Forms{}.WithBeginning(1)
	require.NotEmpty(t, kind.CannotRead(release(t, "b", func(d *kindDefinition) { d.Version = 2 }).Code, needs))
	require.Empty(t, kind.CannotRead(release(t, "b", func(d *kindDefinition) { d.Version, d.Upgrades = 2, []uint32{1} }).Code, needs))
}
