// Package pagetoken joins ordered pages of subjects from several sources into one.
//
// A subject's place in a listing is its id, which follows its due time if the listing is by those.
// A page token names the last place that a page accounts for, so it means the same to every shard of every site.
package pagetoken

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Limit is how many subjects a page may hold.
func Limit(req *tesselv1.ListSubjectsRequest) int {
	return int(min(cmp.Or(req.GetLimit(), limits.PageSubjects), limits.PageSubjects))
}

// Labelled reports whether a listing is by labels or due times.
func Labelled(req *tesselv1.ListSubjectsRequest) bool { return len(req.GetLabels()) > 0 || byDue(req) }

func byDue(req *tesselv1.ListSubjectsRequest) bool { return req.GetLate() || req.GetDueBefore() != nil }

const dueBytes = 8

// DuePlace is a subject's place in a listing by due times. Stored keys have it too.
func DuePlace(due *timestamppb.Timestamp, id string) string {
	return string(binary.BigEndian.AppendUint64(nil, DueRank(due))) + id
}

// DueRank is the number that such a place begins with.
func DueRank(due *timestamppb.Timestamp) uint64 { return uint64(due.AsTime().UnixMilli()) ^ 1<<63 }

// Token is the token of the page that follows a place.
func Token(last string) string { return base64.RawURLEncoding.EncodeToString([]byte(last)) }

// After returns the place that a request's token follows, or "" for no token.
func After(req *tesselv1.ListSubjectsRequest) (last string, valid bool) {
	if req.GetPageToken() == "" {
		return "", true
	}
	raw, err := base64.RawURLEncoding.DecodeString(req.PageToken)
	id := raw
	if byDue(req) {
		id = raw[min(dueBytes, len(raw)):]
		// The top byte of any valid time. No id starts with it.
		if len(raw) == 0 || raw[0] != 0x7f && raw[0] != 0x80 {
			return "", false
		}
	}
	if err == nil {
		_, err = subject.Parse(string(id))
	}
	return string(raw), err == nil
}

// Merge joins pages that began at the same place. It goes only as far as all of them do. A part may be nil.
func Merge(parts []*tesselv1.SubjectPage, req *tesselv1.ListSubjectsRequest) *tesselv1.SubjectPage {
	type placed struct {
		place   string
		summary *tesselv1.SubjectSummary
	}
	var all []placed
	end := ""
	for _, part := range parts {
		for _, s := range part.GetSubjects() {
			if all = append(all, placed{s.Subject, s}); byDue(req) {
				all[len(all)-1].place = DuePlace(s.Due.GetBy(), s.Subject)
			}
		}
		if last, _ := base64.RawURLEncoding.DecodeString(part.GetNextPageToken()); len(last) > 0 {
			end = min(cmp.Or(end, string(last)), string(last))
		}
	}
	all = slices.DeleteFunc(all, func(p placed) bool { return end != "" && p.place > end })
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	if limit := Limit(req); len(all) > limit {
		all, end = all[:limit], all[limit-1].place
	}
	page := &tesselv1.SubjectPage{NextPageToken: Token(end)}
	for _, p := range all {
		page.Subjects = append(page.Subjects, p.summary)
	}
	return page
}
