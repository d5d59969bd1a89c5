package roster

import "github.com/tessel-freight/tessel/internal/mesh"

// The mesh's channels, each named for the message that it carries.
const (
	RaftChannel mesh.Channel = iota + 1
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
)

// ServersOnly lists the channels that carry what only a server of the site may say.
func ServersOnly() []mesh.Channel {
	return []mesh.Channel{RaftChannel, ReplyChannel, MapChannel, TractorLinksChannel}
}
