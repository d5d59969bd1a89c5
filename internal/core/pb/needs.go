package pb

// AskNeeds asks what a host must read to run a subject.
func AskNeeds(subject string) *Query {
	return &Query{Query: &Query_Needs{Needs: &GetNeeds{Subject: subject}}, Relaxed: true}
}

// BeforeAll is the Load.SnapshotBefore that asks for a journal's beginning.
const BeforeAll = 1
