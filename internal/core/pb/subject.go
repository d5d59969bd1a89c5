package pb

import "cmp"

// Subject returns the subject that a query is about, or "" if it is about a whole shard.
func (q *Query) Subject() string {
	return cmp.Or(
		q.GetDescribe().GetSubject(), q.GetJournal().GetSubject(), q.GetOutcome().GetSubject(), q.GetCommitment().GetSubject(),
		q.GetCommitments().GetSubject(), q.GetLoad().GetSubject(), q.GetInbox().GetSubject(), q.GetRejected().GetSubject(),
		q.GetStanding().GetSubject(), q.GetBase().GetSubject(), q.GetNeeds().GetSubject(), q.GetRecall().GetSubject(), q.GetParked().GetSubject(),
		q.GetHolder().GetSubject(), q.GetAtWork().GetSubject(), q.GetState().GetSubject(),
	)
}

// GetSubject names the sender of the messages.
func (d *DiscardMessages) GetSubject() string { return d.GetRequest().GetSubject() }
