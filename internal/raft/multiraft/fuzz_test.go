package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessel-freight/tessel/internal/raft/wal"
)

// A message that is accepted is from its sender, and means the same when it is encoded again.
func FuzzFrame(f *testing.F) {
	app := appendRaft(nil, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(3)),
		Entries: []*raftpb.Entry{{Index: new(uint64(1)), Data: []byte("entry")}},
	})
	f.Add(appendBytes(appendNumbers(nil, wireVersion, 7, kindRaft), app))
	f.Add(appendBytes(appendNumbers(nil, wireVersion, 7, kindAsk), (&report{nonce: 1, term: 2}).appendTo(nil)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		messages, _ := parseFrame(1, 2, frame)
		for _, m := range messages {
			if m.raft != nil {
				body := appendRaft(nil, m.raft)
				require.Len(t, body, raftSize(m.raft))
				again, err := parseRaft(1, 2, body)
				require.NoError(t, err)
				require.Equal(t, body, appendRaft(nil, again))
			} else if m.report != nil {
				again, err := parseReport(m.report.appendTo(nil))
				require.NoError(t, err)
				require.Equal(t, m.report, again)
			}
		}
	})
}

// No run of records makes recovery panic, or leaves a log that ends before it starts.
func FuzzLogRecords(f *testing.F) {
	f.Add(appendBytes(appendBytes(nil, appendNumbers(nil, recordReset, 1, 2, 3)), appendNumbers(nil, recordEntry, 1, 2, 3, 4, 2, 0, 0)))
	f.Add(appendBytes(nil, appendNodes(appendNumbers(nil, recordState, 1, 2, 3), []NodeID{1, 2, 3})))
	f.Fuzz(func(t *testing.T, records []byte) {
		s := &store{logs: map[GroupID]*groupLog{}, testimonies: map[GroupID]testimony{}}
		for d := (decoder{rest: records}); len(d.rest) > 0; {
			if s.replay(wal.Ref{}, d.bytes()) != nil {
				return
			}
		}
		for _, l := range s.logs {
			require.GreaterOrEqual(t, l.lastIndex(), l.base.index)
		}
	})
}
