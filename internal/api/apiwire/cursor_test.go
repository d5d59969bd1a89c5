package apiwire_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

func TestAdvance(t *testing.T) {
	type read = tesselv1.ReadJournalRequest
	page := func(snapshot *tesselv1.Snapshot, positions ...uint64) *tesselv1.JournalPage {
		p := &tesselv1.JournalPage{Head: 9, Snapshot: snapshot}
		for _, position := range positions {
			p.Entries = append(p.Entries, &tesselv1.JournalEntry{Entry: &tesselv1.Entry{Position: position}, Hash: []byte{byte(position)}})
		}
		return p
	}
	snapshot := &tesselv1.Snapshot{Position: 7, Hash: []byte{7}}
	for name, test := range map[string]struct {
		from *read
		page *tesselv1.JournalPage
		want *read
	}{
		"entries":     {&read{After: 2, Raw: true}, page(nil, 3, 4), &read{After: 4, AfterHash: []byte{4}, Raw: true}},
		"empty":       {&read{After: 2, AfterHash: []byte{2}}, page(nil), &read{After: 2, AfterHash: []byte{2}}},
		"head":        {&read{After: 2, AfterHash: []byte{2}, FromHead: true}, &tesselv1.JournalPage{Head: 9, StartHash: []byte{9}}, &read{After: 9, AfterHash: []byte{9}}},
		"bare head":   {&read{After: 2, AfterHash: []byte{2}, FromHead: true}, page(nil), &read{After: 9, AnyHistory: true}},
		"snapshot":    {&read{FromSnapshot: true}, page(snapshot), &read{After: 7, AfterHash: []byte{7}}},
		"no snapshot": {&read{FromSnapshot: true}, page(nil, 1), &read{After: 1, AfterHash: []byte{1}}},
		"gap":         {&read{After: 2}, page(nil, 3, 5), nil},
		"repeat":      {&read{After: 2}, page(nil, 2, 3), nil},
	} {
		got, err := apiwire.Advance(test.from, test.page)
		require.Equal(t, test.want == nil, err != nil, name)
		require.True(t, proto.Equal(test.want, got), "%s: %v", name, got)
	}
}
