package shard_test

import (
	"strings"
	"testing"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestAShardSavesNoMalformedTrace(t *testing.T) {
	const parent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for _, holding := range []func(*tesselv1.Trace) *pb.Command{
		func(trace *tesselv1.Trace) *pb.Command { return r.step(job, &entry{Trace: trace}) },
		func(trace *tesselv1.Trace) *pb.Command {
			return r.step(job, &entry{Messages: []*tesselv1.Message{{To: other, Trace: trace}}})
		},
		func(trace *tesselv1.Trace) *pb.Command {
			return r.change(job, st.Open("c", &tesselv1.Promise{Action: "act", Trace: trace}))
		},
		func(trace *tesselv1.Trace) *pb.Command {
			item := &pb.OutboxItem{Position: 1, Content: &pb.OutboxItem_Message{Message: &tesselv1.Message{To: other, Trace: trace}}}
			return st.Deliver(&pb.OutboxItems{From: job, Destination: &pb.OutboxItems_To{To: other}, OutboxItems: []*pb.OutboxItem{item}})
		},
		func(trace *tesselv1.Trace) *pb.Command {
			queued := st.Queue(job, &tesselv1.RequestID{Name: "r"}, nil)
			queued.GetPost().Item.GetRequest().Trace = trace
			return queued
		},
	} {
		r.refused(refusal.Invalid, holding(&tesselv1.Trace{Traceparent: parent + "\r\nHost: elsewhere"}))
		for _, state := range []string{"a=1\r\nHost: elsewhere", "\xff", strings.Repeat("x", 513)} {
			r.refused(refusal.Invalid, holding(&tesselv1.Trace{Traceparent: parent, Tracestate: state}))
		}
		r.ok(holding(&tesselv1.Trace{Traceparent: parent, Tracestate: "a=1"}))
	}
}
