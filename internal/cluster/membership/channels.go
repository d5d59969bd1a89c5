package membership

import "github.com/tessel-freight/tessel/internal/cluster/transport"

// The mesh's channels, each named for the message that it carries.
const (
	RaftChannel transport.Channel = iota + 1
	AskChannel
	ReplyChannel
	ForwardChannel
	ReturnChannel
	// WakeChannel carries a subject's id.
	WakeChannel
	MapChannel
	TractorLinksChannel
	// TractorWakeChannel carries a subject's id, to the server that has its tractor's link.
	TractorWakeChannel
	// These two carry a nonce, there and back.
	RollCallChannel
	PresentChannel
	DigestChannel
	RescueChannel
	RescueReportChannel
	// These two carry a question for the wall clock, there and back.
	TimeAskChannel
	TimeChannel
	// These two carry an Inquiry, there and back.
	InquiryChannel
	InquiryAnswerChannel
	// ShardClockChannel carries a question for a replica's reading of its shard's clock, and the answer.
	ShardClockChannel
	// RemindChannel carries the id of a subject that has unsettled commitments, to its holder.
	RemindChannel
	// ProbeChannel carries the round trips by which servers compare their speed, and their reports.
	ProbeChannel
	// StrangerChannel carries what has halted a server.
	StrangerChannel
	// StateChannel carries a read of a subject's state to a host that has its kind.
	StateChannel
	StateAnswerChannel
	// RevocationsChannel carries the signed list of revoked credentials. It is from version 6.
	RevocationsChannel
	// QuestionChannel carries what a leader asks another replica to confirm. It is from version 7.
	QuestionChannel
	OpinionChannel
)

// OpenChannels says who besides the site's own servers may send on a channel. Raft and the site map are not among them.
func OpenChannels() map[transport.Channel]transport.Rank {
	return map[transport.Channel]transport.Rank{
		AskChannel: transport.Worker, ForwardChannel: transport.Worker, ReturnChannel: transport.Worker,
		WakeChannel: transport.Worker, TractorWakeChannel: transport.Worker, RollCallChannel: transport.Worker, PresentChannel: transport.Worker,
		TimeAskChannel: transport.Worker,
		InquiryChannel: transport.Worker, InquiryAnswerChannel: transport.Worker,
		StateChannel: transport.Worker, StateAnswerChannel: transport.Worker,
		// A guest passes on the calls of its own site's operators.
		RescueChannel: transport.Guest,
		// The list is signed, so it may come from anyone.
		RevocationsChannel: transport.Guest,
	}
}
