package reconciler

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// amongReaders decides a move again without the hosts that cannot read the subject, if the hosts differ in that.
// It returns stranded if that is why the subject stays.
func (k *Keeper) amongReaders(ctx context.Context, shard uint32, id, kindName, pin string, decide func(*membership.View) (string, bool)) (_ string, move bool, stranded *tesselv1.Unreadable) {
	view := k.Roster.View()
	if !view.Mixed(kindName) {
		return pin, true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardTime)
	defer cancel()
	answer, err := k.Shards.Query(ctx, shard, pb.AskNeeds(id))
	if err != nil {
		return "", false, nil // The next pass tries again.
	}
	needs := answer.GetNeeds().GetForms()
	if pin, move = decide(view.Readers(kindName, needs)); move {
		return pin, true, nil
	}
	heir := view.Choose(id, kindName, k.Roster.Name())
	reason := heir + ": " + view.Heard[heir].CannotRead(kindName, needs)
	return "", false, &tesselv1.Unreadable{Kind: kindName, Subjects: 1, Subject: id, Reason: reason, ByOthers: true}
}
