package calls

import (
	"cmp"
	"context"
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// weighLookup lets a lookup find a key closed only at the system that the key's commitments call, and while that remembers them. It leaves any other result as it is.
// It reads them after the answer, so that it misses none whose call came first.
func (s *Shard) weighLookup(ctx context.Context, lookup *tesselv1.Commitment, system *kind.System, result kind.Result) kind.Result {
	if lookup.Promise.LooksUp == "" || result.Ending != kind.Done || s.Format() < commitment.NamesSystems {
		return result
	}
	if _, _, closed := kind.Found(result.Data); !closed {
		return result
	}
	claimants, err := s.claimants(ctx, subject.IdempotencyKey(lookup.Subject, "", lookup.Promise.LooksUp))
	if err != nil {
		return kind.Result{Reason: refusal.Clip("the key is closed, but its commitments cannot be read: " + err.Error())}
	}
	for _, c := range claimants {
		switch why := cmp.Or(s.Elsewhere(c, system), s.forgottenOf(c)); {
		case c.State == tesselv1.CommitmentState_FULFILLED:
			return kind.KeyUsed(c.Settlement.GetData())
		case why != "" && c.State != tesselv1.CommitmentState_CANCELLED:
			result = kind.Result{Reason: refusal.Clip("the key is closed, which proves nothing of " + c.Subject + ": " + why)}
		}
	}
	return result
}

// forgottenOf is forgotten for a commitment of any kind. The window of one that this host lacks is not known.
func (s *Shard) forgottenOf(c *tesselv1.Commitment) string {
	if c.Release == nil && c.EchoMs == 0 {
		return ""
	}
	id, _ := subject.Parse(c.Subject)
	if k := s.Kinds[id.Kind]; k != nil && k.Actions[c.Promise.Action] != nil {
		return s.Forgotten(c, &k.Actions[c.Promise.Action].System)
	}
	return s.Forgotten(c, new(kind.System))
}

// claimants asks every shard, since any subject may have chosen a key.
func (s *Shard) claimants(ctx context.Context, key string) (all []*tesselv1.Commitment, _ error) {
	if s.Policy.Provisional {
		return nil, errors.New("a tractor reads only its own subject")
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	for shard := range s.Shards {
		for token, more := "", true; more; more = token != "" {
			answer, err := s.Cluster.Query(ctx, shard, &pb.Query{Query: &pb.Query_Commitments{Commitments: &tesselv1.ListCommitmentsRequest{Key: key, PageToken: token}}})
			if err != nil {
				return nil, err
			}
			all, token = append(all, answer.GetCommitments().GetCommitments()...), answer.GetCommitments().GetNextPageToken()
		}
	}
	return all, nil
}
