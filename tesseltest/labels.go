package tesseltest

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Labels returns a subject's labels, by their names.
func (s *Site) Labels(subject string) map[string]string {
	s.t.Helper()
	return s.describe(subject).Labels
}

// Due returns a subject's due time and its reason. The time is zero if it has none.
func (s *Site) Due(subject string) (by time.Time, reason string) {
	s.t.Helper()
	if due := s.describe(subject).Due; due != nil {
		return due.By.AsTime(), due.Reason
	}
	return time.Time{}, ""
}

func (s *Site) describe(subject string) *tesselv1.Description {
	s.t.Helper()
	s.mustHost(subject)
	answer, err := s.cluster.query(&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: subject}}})
	s.must(err)
	return answer.GetDescription()
}

// declareLateMessageRules does what a shard's leader would.
func (c *cluster) declareLateMessageRules() {
	for _, hosted := range c.kinds {
		if hosted.Code.GetDropsLateMessages() {
			c.applyTo(c.shard, &pb.Command{Command: &pb.Command_LateMessageRule{LateMessageRule: &pb.LateMessageRule{Kind: hosted.Code.Name, Drops: true}}})
		}
	}
}
