package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// ListCommitments lists the commitments of a subject or of a site.
func (s *service) ListCommitments(ctx context.Context, req *tesselv1.ListCommitmentsRequest) (*tesselv1.CommitmentPage, error) {
	at, first, last, refused := s.listScope(req)
	if refused = cmp.Or(refused, checkStates(req.States), checkFilters(req)); refused != nil {
		return nil, refused
	}
	req = s.spellOut(req, at.Name)
	unwanted := func(c *tesselv1.Commitment) bool {
		return len(req.States) > 0 && !slices.Contains(req.States, c.State) || commitment.FailsNewerFilters(c, req) || req.Waiting && commitment.TooEarly(c.Promise, s.clock.Now())
	}
	if req.ByDeadline {
		return at.listByDeadline(ctx, req, unwanted)
	}
	var someExpired bool
	var keyExpired error
	commitments, next, err := fillPage(at, first, last, req, func(from shard, token string, limit uint32) ([]*tesselv1.Commitment, string, error) {
		part := req.CloneVT()
		part.PageToken, part.Limit = token, limit
		answer, err := from.query(ctx, &pb.Query{Query: &pb.Query_Commitments{Commitments: part}})
		if refusal.Is(err, refusal.Expired) { // Another shard may have a later claim of the key.
			keyExpired, err = err, nil
		}
		someExpired = someExpired || keyExpired != nil || answer.GetCommitments().GetSomeExpired()
		found := slices.DeleteFunc(answer.GetCommitments().GetCommitments(), unwanted)
		return found, answer.GetCommitments().GetNextPageToken(), err
	})
	if err == nil && len(commitments) == 0 && next == "" && req.PageToken == "" {
		err = keyExpired
	}
	if err != nil {
		return nil, err
	}
	return &tesselv1.CommitmentPage{Commitments: commitments, NextPageToken: next, SomeExpired: someExpired}, nil
}

// listRequest asks for a page of what one subject, or a whole site, has.
type listRequest interface {
	GetSubject() string
	GetSite() string
	GetLimit() uint32
	GetPageToken() string
}

// fillPage reads from one shard after another.
func fillPage[T interface{ SizeVT() int }](at *Site, first, last uint32, req listRequest,
	read func(from shard, token string, limit uint32) ([]T, string, error),
) (page []T, next string, _ error) {
	place, refused := parsePlace(req.GetPageToken(), first, last)
	if refused != nil {
		return nil, "", refused
	}
	limit, size := min(cmp.Or(req.GetLimit(), limits.PageItems), limits.PageItems), 0
	for {
		found, token, err := read(shard{at.Backend, place.shard}, place.token, limit-uint32(len(page)))
		if err != nil {
			return nil, "", err
		}
		page, place.token = append(page, found...), token
		for _, item := range found {
			size += item.SizeVT()
		}
		if token == "" {
			place.shard++
		}
		if place.shard > last {
			return page, "", nil
		}
		if token != "" || len(page) >= int(limit) || size >= limits.PageBytes {
			return page, place.String(), nil
		}
	}
}

// listScope finds the site and the shards that a listing covers.
func (s *service) listScope(req listRequest) (at *Site, first, last uint32, refused *tesselv1.Refusal) {
	if req.GetSubject() == "" {
		if at, refused = s.site(cmp.Or(req.GetSite(), s.home.Name)); refused != nil {
			return nil, 0, 0, refused
		}
		return at, 0, uint32(at.Shards - 1), nil
	}
	if at, refused = s.siteOf(req.GetSubject()); refused != nil {
		return nil, 0, 0, refused
	}
	if req.GetSite() != "" && req.GetSite() != at.Name {
		return nil, 0, 0, refusal.New(refusal.Invalid, "%s is not of site %.100q", req.GetSubject(), req.GetSite())
	}
	only := subject.Shard(req.GetSubject(), at.Shards)
	return at, only, only, nil
}

// place is a page token: a shard, and that shard's own token.
type place struct {
	shard uint32
	token string
}

const placeFormat = 1

func (p place) String() string {
	return base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint32([]byte{placeFormat}, p.shard), p.token...))
}

func parsePlace(text string, first, last uint32) (place, *tesselv1.Refusal) {
	const headerBytes = 5
	if text == "" {
		return place{shard: first}, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(raw) >= headerBytes && len(raw) <= maxPageTokenBytes && raw[0] == placeFormat {
		if id := binary.BigEndian.Uint32(raw[1:]); first <= id && id <= last {
			return place{id, string(raw[headerBytes:])}, nil
		}
	}
	return place{}, refusal.New(refusal.Invalid, "page_token did not come from this listing")
}
