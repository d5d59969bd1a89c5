package pagetoken

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// A token of a listing by deadlines is the first place that its page lacks: a deadline, a subject, and the ordinal of a commitment in that.

// groupOf is a commitment's place without the ordinal, which only its shard knows. All of one group come from one shard, in order.
func groupOf(c *tesselv1.Commitment) string {
	roundedUp := c.Promise.GetDeadline().AsTime().Add(time.Millisecond - 1)
	return DuePlace(timestamppb.New(roundedUp), c.Subject) + "\x00"
}

// MergeByDeadline is Merge for the pages of such a listing. None of them may have more than limit.
func MergeByDeadline(parts []*tesselv1.CommitmentPage, limit int) *tesselv1.CommitmentPage {
	var all []*tesselv1.Commitment
	end := ""
	for _, part := range parts {
		all = append(all, part.GetCommitments()...)
		if next, _ := base64.RawURLEncoding.DecodeString(part.GetNextPageToken()); len(next) > 0 {
			end = min(cmp.Or(end, string(next)), string(next))
		}
	}
	all = slices.DeleteFunc(all, func(c *tesselv1.Commitment) bool { return end != "" && groupOf(c) > end })
	slices.SortStableFunc(all, func(a, b *tesselv1.Commitment) int { return strings.Compare(groupOf(a), groupOf(b)) })
	for i, first, size := 0, 0, 0; i < len(all); i++ {
		if groupOf(all[i]) != groupOf(all[first]) {
			first = i
		}
		// A page ends between two groups, unless a shard has ended it.
		if size += all[i].SizeVT(); first > 0 && (i >= limit || size > limits.PageBytes) {
			all, end = all[:first], groupOf(all[first])+strings.Repeat("\x00", ordinalBytes)
		}
	}
	return &tesselv1.CommitmentPage{Commitments: all, NextPageToken: Token(end)}
}

const ordinalBytes = 8
