package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/limits"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/subject"
)

// ListCommitments fills a page from one shard after another.
func (s *service) ListCommitments(ctx context.Context, req *tesselv1.ListCommitmentsRequest) (*tesselv1.CommitmentPage, error) {
	at, first, last, refused := s.listScope(req)
	if refused = cmp.Or(refused, checkStates(req.States), checkFilters(req)); refused != nil {
		return nil, refused
	}
	place, refused := parsePlace(req.PageToken, first, last)
	if refused != nil {
		return nil, refused
	}
	req = s.spellOut(req, at.Name)
	limit := min(cmp.Or(req.Limit, limits.PageItems), limits.PageItems)
	page, size := new(tesselv1.CommitmentPage), 0
	for {
		part := req.CloneVT()
		part.PageToken, part.Limit = place.token, limit-uint32(len(page.Commitments))
		answer, err := shard{at.Backend, place.shard}.query(ctx, &pb.Query{Query: &pb.Query_Commitments{Commitments: part}})
		if err != nil {
			return nil, err
		}
		found := answer.GetCommitments()
		page.Commitments = append(page.Commitments, found.GetCommitments()...)
		size += found.SizeVT()
		if place.token = found.GetNextPageToken(); place.token == "" {
			place.shard++
		}
		if place.shard > last {
			return page, nil
		}
		if place.token != "" || len(page.Commitments) >= int(limit) || size >= limits.PageBytes {
			page.NextPageToken = place.String()
			return page, nil
		}
	}
}

// listScope finds the site and the shards that a listing covers.
func (s *service) listScope(req *tesselv1.ListCommitmentsRequest) (at *Site, first, last uint32, refused *tesselv1.Refusal) {
	if req.Subject == "" {
		if at, refused = s.site(cmp.Or(req.Site, s.home.Name)); refused != nil {
			return nil, 0, 0, refused
		}
		return at, 0, uint32(at.Shards - 1), nil
	}
	if at, refused = s.siteOf(req.Subject); refused != nil {
		return nil, 0, 0, refused
	}
	if req.Site != "" && req.Site != at.Name {
		return nil, 0, 0, refusal.New(refusal.Invalid, "%s is not of site %.100q", req.Subject, req.Site)
	}
	only := subject.Shard(req.Subject, at.Shards)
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
