package tessel_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

var (
	_ tessel.Sender = (*client.Client)(nil)
	_ tessel.Reader = (*client.Client)(nil)
)

var (
	counters = tessel.Define[int]("counter")
	counted  = tessel.Event(counters, "counted", func(total *int, n int) { *total += n })
	count    = tessel.CommandWithReply(counters, "count", func(d *tessel.Decision, total, n int) (int, error) {
		counted.Record(d, n)
		return total + n, nil
	})
)

// cannedSender answers with one receipt, and keeps the last request.
type cannedSender struct {
	receipt *tessel.Receipt
	request *tesselv1.SendRequest
}

func (s *cannedSender) Send(_ context.Context, request *tesselv1.SendRequest) (*tessel.Receipt, error) {
	s.request = request
	return s.receipt, nil
}

func TestSendAppliesOptionsAndDecodesTheReply(t *testing.T) {
	sender := &cannedSender{receipt: &tessel.Receipt{Status: tessel.Saved, Data: []byte("9")}}
	reply, _, err := count.Send(t.Context(), sender, "a/counter/x", 2, tessel.RequestID("r"), tessel.Queue(1500*time.Millisecond))
	require.NoError(t, err)
	require.Equal(t, 9, reply)
	want := &tesselv1.SendRequest{Subject: "a/counter/x", Command: "count", Data: []byte("2"), RequestId: "r", QueueSeconds: 2}
	require.Equal(t, want, sender.request)

	sender.receipt = &tessel.Receipt{Status: tessel.Queued}
	reply, receipt, err := count.Send(t.Context(), sender, "a/counter/x", 2)
	require.NoError(t, err)
	require.Zero(t, reply)
	_, err = count.Reply(receipt)
	require.ErrorContains(t, err, "QUEUED has no reply")
}

func TestBadRequestsNeverLeave(t *testing.T) {
	sender := &cannedSender{}
	for subject, options := range map[string][]tessel.SendOption{
		"x":           nil,
		"a/other/x":   nil,
		"a/counter/1": {tessel.RequestID("")},
		"a/counter/t": {tessel.FirstSent(time.Time{})},
		"a/counter/2": {tessel.Queue(0)},
		"a/counter/3": {tessel.Queue(25 * time.Hour)},
	} {
		_, _, err := count.Send(t.Context(), sender, subject, 1, options...)
		require.Equal(t, "invalid", tessel.RefusalCode(err), subject)
	}
	require.Nil(t, sender.request)
}

// pagedJournal serves five entries that each count 1, two to a page.
type pagedJournal struct {
	tesselv1.SubjectsClient
	snapshot *tesselv1.Snapshot
}

func (j pagedJournal) API() tesselv1.SubjectsClient { return j }

func (j pagedJournal) ReadJournal(_ context.Context, r *tesselv1.ReadJournalRequest, _ ...grpc.CallOption) (*tesselv1.JournalPage, error) {
	page, after := &tesselv1.JournalPage{Head: 5}, r.After
	if r.FromSnapshot {
		page.Snapshot, after = j.snapshot, j.snapshot.GetPosition()
	}
	for position := after + 1; position <= min(after+2, page.Head); position++ {
		entry := &tessel.Entry{Position: position, Events: []*tesselv1.Event{{Type: "counted", Version: 1, Data: []byte("1")}}}
		page.Entries = append(page.Entries, &tesselv1.JournalEntry{Entry: entry})
	}
	return page, nil
}

func TestLoadUsesOnlyASoundSnapshot(t *testing.T) {
	data := []byte("100") // Not what the events add up to, so that its use shows.
	own := &tesselv1.Provenance{Build: kind.Executable()}
	for snapshot, want := range map[*tesselv1.Snapshot]int{
		nil: 5,
		{Position: 2, Version: 1, Data: data, TesselVersion: 7, Checksum: chain.Checksum(data), Provenance: &tesselv1.Provenance{Build: 2}}: 5,
		{Position: 2, Version: 1, Data: data, TesselVersion: 6, Checksum: chain.Checksum(data)}:                                             5,
		{Position: 2, Version: 1, Data: data, Provenance: own, Checksum: chain.Checksum(data)}:                                              5,
		{Position: 2, Version: 1, Data: data, TesselVersion: 4, Provenance: own, Checksum: chain.Checksum(data)}:                            103,
		{Position: 5, Version: 1, Data: data, TesselVersion: 4, Provenance: own, Checksum: chain.Checksum(data)}:                            100,
		{Position: 2, Version: 1, Data: data, TesselVersion: 4, Provenance: own, Checksum: chain.Checksum(data) + 1}:                        5,
		{Position: 2, Version: 2, Data: data, TesselVersion: 4, Provenance: own, Checksum: chain.Checksum(data)}:                            5,
	} {
		total, position, err := counters.Load(t.Context(), pagedJournal{snapshot: snapshot}, "a/counter/x")
		require.NoError(t, err)
		require.Equal(t, want, total)
		require.EqualValues(t, 5, position)
	}
}
