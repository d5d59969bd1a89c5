package shard

import (
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// listSubjects reads the narrowest index that its filters allow.
func (v *view) listSubjects(q *tesselv1.ListSubjectsRequest) *pb.Answer {
	after, valid := pagetoken.After(q)
	if !valid {
		return Refused(invalid("the page token is not from this list"))
	}
	if pagetoken.Labelled(q) {
		return v.listLabelled(q, after)
	}
	var indexes []rowKey
	switch {
	case q.GetRejected():
		indexes = append(indexes, rejectedTable.key())
	case q.GetHost() == "":
		indexes = append(indexes, nameTable.key())
	default:
		v.scanUnder(liveRunTable.key(), func(id, row []byte) bool {
			if decode[pb.RunRow](row).Host.GetName() == q.Host {
				indexes = append(indexes, heldTable.key().number(decodeNumber(id)))
			}
			return true
		})
	}
	var parts []*tesselv1.SubjectPage
	for _, index := range indexes {
		parts = append(parts, v.pageOfIndex(index, q, after))
	}
	return &pb.Answer{Answer: &pb.Answer_Subjects{Subjects: pagetoken.Merge(parts, q)}}
}

// pageOfIndex lists an index whose keys go on with a subject. It seeks past whatever the kind and name prefix
// rule out, and looks at a bounded number of subjects, so its cost does not depend on how many there are.
func (v *view) pageOfIndex(index rowKey, q *tesselv1.ListSubjectsRequest, after string) *tesselv1.SubjectPage {
	list, part := new(tesselv1.SubjectPage), caseless(q.GetNameContains())
	for seen, from, seek := 0, beyond(after), true; seek; {
		seek = false
		v.scan(slices.Clone(index).last(from), index.end(), func(key, _ []byte) bool {
			id, _ := cutText(key[len(index):])
			if seek = id < from; seek {
				return false
			}
			if len(list.Subjects) == pagetoken.Limit(q) || seen == limits.PageItems {
				list.NextPageToken = pagetoken.Token(after)
				return false
			}
			if seen, after, from = seen+1, id, nextMatch(id, q); from != id {
				return from != ""
			}
			if from = beyond(id); nameContains(id, part) {
				if s := v.summary(id); q.GetHost() == "" || s.Holder.GetName() == q.Host {
					list.Subjects = append(list.Subjects, s)
				}
			}
			return true
		})
	}
	return list
}

// nameContains takes a part that is caseless.
func nameContains(id, part string) bool {
	_, rest, _ := strings.Cut(id, "/")
	_, name, _ := strings.Cut(rest, "/")
	return part == "" || strings.Contains(caseless(name), part)
}

func caseless(text string) string { return norm.NFC.String(cases.Fold().String(text)) }

// beyond sorts after every key of a subject and before the next subject, since no id has a control character.
func beyond(subject string) string { return subject + "\x01" }

// subjectFrom returns an index's first subject at or after a place, or "".
func (v *view) subjectFrom(index rowKey, from string) (subject string) {
	v.scan(slices.Clone(index).last(from), index.end(), func(key, _ []byte) bool {
		subject, _ = cutText(key[len(index):])
		return false
	})
	return subject
}

// nextMatch returns id if it has the kind and name prefix. Otherwise it returns
// where the next subject that has them may be, or "" if none can follow.
func nextMatch(id string, q *tesselv1.ListSubjectsRequest) string {
	site, rest, _ := strings.Cut(id, "/")
	kind := q.GetKind()
	if kind == "" {
		kind, _, _ = strings.Cut(rest, "/")
	}
	switch wanted := site + "/" + kind + "/" + q.GetNamePrefix(); {
	case strings.HasPrefix(id, wanted):
		return id
	case id < wanted:
		return wanted
	case q.GetKind() == "":
		return string(rowKey(site + "/" + kind + "/").end())
	default:
		return ""
	}
}

func (v *view) summary(subject string) *tesselv1.SubjectSummary {
	h, labels := v.head(subject), v.labelsOf(subject)
	return &tesselv1.SubjectSummary{
		Subject: subject, Epoch: h.Epoch, Holder: v.authority(h).Holder.GetHost(), Position: h.position,
		OwesCount: uint32(h.UnsettledItems), InboxCount: uint32(h.InboxItems), RejectedCount: h.RejectedSteps, Retired: h.Retired,
		Labels: LabelMap(labels), Due: labels.GetDue(),
	}
}
