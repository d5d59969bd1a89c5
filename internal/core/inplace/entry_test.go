package inplace

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func usualEntries() (encoded [][]byte) {
	event := &tesselv1.Event{Type: "moved", Version: 2, Data: []byte("data")}
	open := &tesselv1.CommitmentChange{Id: "c", Change: &tesselv1.CommitmentChange_Open{Open: &tesselv1.Promise{Action: "act", Data: []byte("x")}}}
	settle := &tesselv1.CommitmentChange{Id: "c", Change: &tesselv1.CommitmentChange_Settle{Settle: &tesselv1.Settlement{State: 2, Basis: 1, By: "s1"}}}
	grant := &tesselv1.CommitmentChange{Id: "c", Change: &tesselv1.CommitmentChange_KeyGranted{KeyGranted: true}}
	release := &tesselv1.CommitmentChange{Id: "c", Change: &tesselv1.CommitmentChange_Release{Release: true}}
	release.ReportWithinMs, release.KeySpelling, release.SentTo, release.System, release.FirstCallUnixMs = 1000, 1, 2, "cranes", 1<<40
	due := &timestamppb.Timestamp{Seconds: 1 << 31, Nanos: -1}
	timed := &tesselv1.CommitmentChange{Id: "d", Change: &tesselv1.CommitmentChange_Open{Open: &tesselv1.Promise{
		Action: "act", Version: 3, Data: make([]byte, 200), Key: "k", Deadline: due, Repeat: tesselv1.Repeat_HARMLESS, LooksUp: "l", Destination: "there", After: "c",
	}}}
	for _, e := range []*tesselv1.Entry{
		{Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: 300}, Digest: 7, Command: "do"}, Events: []*tesselv1.Event{event}},
		{Request: &tesselv1.Handled{Command: "do"}, Commitments: []*tesselv1.CommitmentChange{open}},
		{Commitments: []*tesselv1.CommitmentChange{grant, release, settle, timed}},
		{
			Messages: []*tesselv1.Message{{To: "s/k/1", Command: "do", Data: []byte("x")}}, Timers: []*tesselv1.Timer{{Name: "t", Due: due, Command: "do"}},
			Takes: 1 << 50, Cause: &tesselv1.Cause{Command: "do", From: "s/k/2", FromPosition: 4},
		},
		{Events: slices.Repeat([]*tesselv1.Event{event}, 6), Commitments: slices.Repeat([]*tesselv1.CommitmentChange{open, settle}, 3), Takes: 4, NewForm: true},
		{Begin: &tesselv1.Begin{Takeover: "why"}, Events: []*tesselv1.Event{event}},
	} {
		e.Position, e.Epoch, e.Run, e.Time = 1000, 2, 3, &timestamppb.Timestamp{Seconds: 1 << 30, Nanos: 5}
		encoded = append(encoded, pb.Encode(e))
	}
	return encoded
}

func requireDecodesAlike(t *testing.T, d *Entry, encoded []byte) {
	want := new(tesselv1.Entry)
	wantErr := want.UnmarshalVTUnsafe(encoded)
	got, err := d.Decode(encoded)
	require.Equal(t, wantErr, err, "%x", encoded)
	if err == nil {
		require.Equal(t, pb.Encode(want), pb.Encode(got), "%x", encoded)
	}
}

func TestAnEntryDecodesInPlaceAsItWouldAfresh(t *testing.T) {
	d, random, entries := new(Entry), rand.New(rand.NewPCG(1, 2)), usualEntries()
	for range 50_000 {
		encoded := slices.Clone(entries[random.IntN(len(entries))])
		if random.IntN(4) == 0 {
			encoded = append(encoded, entries[random.IntN(len(entries))]...)
		}
		for range random.IntN(3) {
			encoded[random.IntN(len(encoded))] = byte(random.IntN(256))
		}
		requireDecodesAlike(t, d, encoded[:len(encoded)-random.IntN(8)/7*random.IntN(len(encoded))])
	}
}

func TestAUsualEntryDecodesWithoutAllocating(t *testing.T) {
	d := new(Entry)
	for _, encoded := range usualEntries()[:4] {
		require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = d.Decode(encoded) }))
	}
}

func TestAStepDecodesInPlaceAsItWouldAfresh(t *testing.T) {
	d, random, decoded := new(Step), rand.New(rand.NewPCG(1, 2)), 0
	step := &pb.Step{Subject: "s/k/1", PreviousHash: make([]byte, 32), Entry: []byte("entry"), LeaseMs: 5, Granted: "c", Validity: &pb.Validity{Term: 2}}
	for range 20_000 {
		encoded := pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: step}})
		changes := random.IntN(3)
		for range changes {
			encoded[random.IntN(len(encoded))] = byte(random.IntN(256))
		}
		got, want := d.Decode(encoded), new(pb.Command)
		if require.True(t, got != nil || changes > 0); got != nil {
			require.NoError(t, want.UnmarshalVT(encoded))
			require.Equal(t, pb.Encode(want), pb.Encode(&pb.Command{Command: &pb.Command_Step{Step: got}}), "%x", encoded)
			decoded++
		}
	}
	require.Less(t, decoded, 20_000)
}

type codec interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func TestMailDecodesInPlaceAsItWouldAfresh(t *testing.T) {
	random, mail, item, command := rand.New(rand.NewPCG(1, 2)), new(Mail), new(Item), new(pb.Command)
	outboxItem := &pb.OutboxItem{Position: 3, Index: 1, Era: 5, Content: &pb.OutboxItem_Message{Message: &tesselv1.Message{To: "s/k/2", Command: "do", Data: []byte("x")}}}
	front := &pb.OutboxItems{From: "s/k/1", Destination: &pb.OutboxItems_To{To: "s/k/2"}, OutboxItems: []*pb.OutboxItem{outboxItem, outboxItem}, ToEra: 2, ToForcings: new(uint64)}
	receipt := &pb.Delivered{From: "s/k/1", Destination: &pb.Delivered_To{To: "s/k/2"}, Position: 3, ToForcings: new(uint64(7))}
	asCommand := func(encoded []byte) (codec, error) {
		*command = pb.Command{}
		return command, mail.Decode(command, encoded)
	}
	labels := new(Labels)
	asLabels := func(encoded []byte) (codec, error) { return labels.Decode(encoded) }
	asItem := func(encoded []byte) (codec, error) { return item.Decode(encoded) }
	for _, c := range []struct {
		codec
		decode func([]byte) (codec, error)
	}{
		{&pb.Command{Command: &pb.Command_Deliver{Deliver: front}}, asCommand},
		{&pb.Command{Command: &pb.Command_Delivered{Delivered: receipt}}, asCommand},
		{&pb.LabelsRow{Labels: []*tesselv1.Label{{Name: "a", Value: "b"}, {Name: "c", Value: "d"}}, Due: &tesselv1.Due{By: &timestamppb.Timestamp{Seconds: 2e9}, Reason: "r"}}, asLabels},
		{&tesselv1.InboxItem{Sequence: 4, EchoMs: 9, Item: &tesselv1.InboxItem_Message{Message: &tesselv1.Delivery{From: "s/k/1", Data: []byte("x")}}}, asItem},
		{&tesselv1.InboxItem{Sequence: 4, Item: &tesselv1.InboxItem_Timer{Timer: &tesselv1.FiredTimer{Name: "t", SetAt: 2}}}, asItem},
	} {
		sound := pb.Encode(c.codec)
		require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = c.decode(sound) }))
		for range 20_000 {
			encoded := slices.Repeat(sound, 1+random.IntN(4)/3)
			for range random.IntN(3) {
				encoded[random.IntN(len(encoded))] = byte(random.IntN(1 << (5 + random.IntN(4))))
			}
			want := reflect.New(reflect.TypeOf(c.codec).Elem()).Interface().(codec)
			wantErr := want.UnmarshalVT(encoded)
			got, err := c.decode(encoded)
			if require.Equal(t, wantErr != nil, err != nil, "%x", encoded); err == nil {
				require.Equal(t, pb.Encode(want), pb.Encode(got), "%x", encoded)
			}
		}
	}
}

func FuzzEntryDecoder(f *testing.F) {
	for _, encoded := range usualEntries() {
		f.Add(encoded)
	}
	d := new(Entry)
	f.Fuzz(func(t *testing.T, encoded []byte) { requireDecodesAlike(t, d, encoded) })
}
