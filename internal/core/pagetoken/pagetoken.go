// Package pagetoken joins ordered pages of subjects from several sources into one.
//
// A page token names the last subject that a page accounts for, so it means the
// same to every shard, and to the site as a whole.
package pagetoken

import (
	"cmp"
	"encoding/base64"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Limit is how many subjects a page may hold.
func Limit(req *tesselv1.ListSubjectsRequest) int {
	return int(min(cmp.Or(req.GetLimit(), limits.PageSubjects), limits.PageSubjects))
}

// Token is the token of the page that follows a subject.
func Token(last string) string { return base64.RawURLEncoding.EncodeToString([]byte(last)) }

// After returns the subject that a token follows, or "" for no token.
func After(token string) (last string, valid bool) {
	if token == "" {
		return "", true
	}
	raw, err := base64.RawURLEncoding.DecodeString(token)
	if err == nil {
		_, err = subject.Parse(string(raw))
	}
	return string(raw), err == nil
}

// Merge joins pages that began at the same place. It goes only as far as all of them do.
func Merge(parts []*tesselv1.SubjectPage, limit int) *tesselv1.SubjectPage {
	var all []*tesselv1.SubjectSummary
	end := ""
	for _, part := range parts {
		all = append(all, part.GetSubjects()...)
		if last, _ := After(part.GetNextPageToken()); last != "" {
			end = min(cmp.Or(end, last), last)
		}
	}
	all = slices.DeleteFunc(all, func(s *tesselv1.SubjectSummary) bool { return end != "" && s.Subject > end })
	slices.SortFunc(all, func(a, b *tesselv1.SubjectSummary) int { return cmp.Compare(a.Subject, b.Subject) })
	if len(all) > limit {
		all, end = all[:limit], all[limit-1].Subject
	}
	return &tesselv1.SubjectPage{Subjects: all, NextPageToken: Token(end)}
}
