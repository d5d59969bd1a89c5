package relay

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/shard"
)

// confine keeps a call to what a tractor's credential allows. Only the shard
// knows whose a run is, so a command goes on with the tractor's name on it.
func confine(call *pb.Call, id pki.Identity, format uint32) *tesselv1.Refusal {
	var about string
	switch command := call.GetCommand(); {
	case call.GetSend() != nil:
		about = call.GetSend().Subject
	case call.GetQuery() != nil:
		if named := call.GetQuery().GetStanding().GetTractor(); named != "" && named != id.Name {
			return forbid(id, "ask after another tractor")
		}
		about = call.GetQuery().Subject()
	case command.GetUpload() != nil:
		about, command.GetUpload().Tractor = command.GetUpload().Subject, id.Name
	case command.GetConfirm() != nil:
		about, command.GetConfirm().Tractor = command.GetConfirm().Subject, id.Name
	case command.GetFence() != nil:
		about, command.GetFence().Tractor = id.Subject, id.Name
	case command.GetPost().GetItem().GetCancel() != nil:
		about, command.GetPost().Item.GetCancel().By = command.GetPost().Subject, id.Name
	case command.GetPost().GetItem().GetReport().GetOutside() != nil:
		about, command.GetPost().Item.GetReport().GetOutside().By = command.GetPost().Subject, id.Name
	default:
		return forbid(id, "give that command")
	}
	if about != id.Subject {
		return forbid(id, "reach another subject")
	}
	if upload := call.GetCommand().GetUpload(); upload != nil {
		upload.Forbidden = confineMessages(upload, id, format)
	}
	return nil
}

func forbid(id pki.Identity, what string) *tesselv1.Refusal {
	return refusal.New(refusal.Forbidden, "the credential of %v may not %s", id, what)
}

// refuse answers a call in the form that its kind needs.
func refuse(call *pb.Call, why *tesselv1.Refusal) *pb.Down {
	switch {
	case call.GetSend() != nil:
		return &pb.Down{Receipt: refusal.Receipt(why)}
	case call.GetQuery() != nil:
		return &pb.Down{Answer: shard.Refused(why)}
	}
	return &pb.Down{Result: &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: why}}
}
