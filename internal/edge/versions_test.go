package edge_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestACommandOfALaterVersionIsRefusedAndHaltsNoReplica(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		session := tr.rawLink(&pb.TractorLink{Name: tr.name, Subject: tr.subject, Boot: 2}).Await(y.ctx)
		command := &pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: tr.describe().Run, Subject: tr.subject}}}
		command.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 200, protowire.VarintType), 1))
		ctx, cancel := context.WithTimeout(y.ctx, time.Minute)
		defer cancel()
		result, err := session.Command(ctx, command)
		require.NoError(t, err)
		require.Equal(t, pb.Verdict_REFUSED, result.Verdict)
		require.Contains(t, result.Refusal.Reason, "field 200")
		tr.record(tesselv1.Status_SAVED, "after")
		y.AwaitHealth()
	}, withTLS)
}
